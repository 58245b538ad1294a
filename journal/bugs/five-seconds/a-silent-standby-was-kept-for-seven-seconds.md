# A silent standby was kept for up to seven seconds

**How it showed.** `LaptopComparesNodesTest` and its twin were loosened from 3.2 s to 9.6 s when
laptops began to [take turns](../../decisions/failover-costs.md) to dial. A second failure in that time found no standby.

**Cause.** A laptop waited up to 5 s for its turn, on top of the 2 s that it takes to notice the silence.

**Fix.** For a silent standby the turns are spread over 1 s. One that closes still has 1 to 6 s.

**Tests.** `aSilentStandbyIsReplacedByOneInTheThirdRack` and its twin in `standby.test.ts`, at 3.2 s.

**Cost.** When a rack falls silent, its standbys' handshakes come within one second. Earlier runs with
such a spread showed a second peak in latency. It was not measured again.
