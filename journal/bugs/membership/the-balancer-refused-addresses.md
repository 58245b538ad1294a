# The shipped balancer refused nodes that are named by address

**Found by** an independent tester, who installed six nodes as a new operator would, with a real Prometheus and HAProxy.

**How it showed.** `status` passed, but HAProxy marked every node down, and the desk answered 503.

**Cause.** The certificate had only an IP name, and `verifyhost` looks only at DNS names and the common name.

**Fix.** The certificate gives the address as a DNS name too. With an older certificate, `verifyhost` takes the node's name.

**Test.** `TlsTest.aCertificateGivesAnAddressAsADnsNameTooForTheBalancer`. HAProxy itself was run by the tester's script.
