# With host names, ZooKeeper never formed

ZooKeeper now listens where the node's other ports do: on every interface, if the host is a name.
One method, `NodeAddress.listeningAt`, decides that for both.

**How it showed.** In a cluster set up with names, as in the operations guide, stories saved, but no
node joined Helix and a dead node was never replaced. `cluster add` and `retire` would wait for ever.

**The cause.** ZooKeeper bound its three ports to whatever the node's own name resolved to on that
machine. Debian and Ubuntu often map it to 127.0.1.1, and behind NAT it is no local address at all.

**The fix.** For a name, the client port gets no address, and `quorumListenOnAllIPs` is set.

**The test.** `HostNamesTest`, with TLS. Three machines take their own name for 127.0.1.1, and one
cannot resolve it. A host of ZooKeeper is killed, replaced and retired.

**The cost.** With names, three more ports are open on every interface. They still ask for the
cluster's secret and certificates.
