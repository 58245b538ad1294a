# The shipped balancer and units had gaps

**Found by** a reviewer, from the manuals.

**How it showed.** HAProxy did not start if one node's name did not resolve, and never ended a trickled request. `deliver` halts on an error, and had no unit to restart it.

**Cause.** Two settings and a file were missing. The units' wait for the clock also needs a service that the manual did not name.

**Fix.** All are added. We left out `resolvers`: HAProxy would then ask only DNS, and drop a node that only /etc/hosts names. A new address needs a reload.

**Test.** `HostileCallersTest.theShippedBalancerEnds…` and `ReleaseTest`.
