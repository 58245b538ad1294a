# What a failure costs the nodes that are left

Laptops take turns to replace a lost standby, a large audience keeps its standbys off the story's
homes, and background work yields to keystrokes. A killed node then cost the hot story's readers
0.16 to 0.24 s, down from 0.44 to 0.62 s, which still misses the target of 0.1 s.

## The problem

With [a standby](failover.md), a kill cost more than a pause. We traced each laptop's dials, moves and
gaps, and each thread's time running and waiting for a core. Laptops moved within 0.1 s. The rest was
a shortage of CPU on the dead node's two fellow homes, whose core threads waited for a processor
70% of the time and ran for 20%.

| Cause | Evidence | Change |
| --- | --- | --- |
| Laptops dialled new standbys at once, since the `Open` on the old one was overdue. | 1,070 dials in the second after a rack died. A handshake took about 2 ms of a node's CPU. | Each laptop waits for its turn, 1 to 6 s later. |
| A home sent all its laptops' standbys to one other home, even in the hot story. | One survivor had 167 of the story's 405 laptops. | A home with four guests or more recommends no home. |
| The dead node ran ZooKeeper. Every node joined again, through code that had to be loaded and compiled. | ZooKeeper and the compilers took 0.6 cores for 8 s. | `-Dquillhouse.nice=10` lowers those threads' priority. The systemd unit sets it. |
| A laptop that was sent to its standby's rack had both connections there. | One reader waited 0.6 s. | It keeps the node that it left. |
| A silent standby could be replaced by dialling the same node. | Two readers waited 1.2 s; this is our reading of why. | That rack is doubted. |

Our first cure for the dials spread them over 1 s, half a second after the failure. That made a second
peak, higher than the failure's own. The price of 5 s is that a second failure within it costs some
laptops three heartbeats.

## The figures

`bench failover --scale 0.3` with TLS, on nine VMs of 2 cores. Times are the worst wait of any key, in
ms above calm. **Each row is one run**, and only rows with the same letter shared their VMs. The runs
are in [trials/results/failover-costs](../../trials/results/failover-costs). All but E had temporary
tracing in the laptops and no AOT cache. The warm-up was 15 s for A and B, 10 s for D and 8 s for E.

| VMs | Design | Fault | Node: hot seen | Any saved | Rack: hot seen | Any saved | Rack again: hot seen | Worst on a return |
| --- | --- | --- | --: | --: | --: | --: | --: | --: |
| A | Before | Kill | 618 | 611 | 397 | 20 | 176 | 571 |
| B | Turns over 1 s | Kill | 552 | 288 | 128 | 162 | 152 | 186 |
| B | The same, with nice | Kill | 247 | 147 | 258 | 279 | 34 | 130 |
| D | Turns over 5 s | Kill | 433 | 323 | 24 | 8 | 0 | 288 |
| D | The same, with nice | Kill | 237 | 138 | 124 | 127 | 0 | 108 |
| D | The same | Pause | 197 | 111 | 133 | 203 | 510 | 65 |
| D | The same | Cut | 101 | 97 | 252 | 352 | 92 | 113 |
| D | The same | Power loss | 130 | 151 | 1,193 | 250 | 100 | 65 |
| D | The same | Slow disks | 67 | 86 | 20 | 36 | 37 | 36 |
| D | The same | 10% packet loss | 670 | 638 | 341 | 397 | 179 | 147 |
| E | All five changes | Kill | 163 | 85 | 84 | 96 | 30 | 280 |
| E | The same | Power loss | 115 | 105 | 220 | 156 | 142 | 84 |

A rack fails 6 s after the node returns, so its calm is not calm: 518 ms in A, 305 ms in D without
nice, and 64 to 209 ms elsewhere. That flatters the rack's columns. The run with nice on B also had
OpenSSL in ZooKeeper, which we did not keep.

## What is still missed

- **The hot story's 100 ms**, for every fault but slow disks. A reader takes about 80 ms to find that
  the standby is ahead. Its `Open` then waits for a read quorum among a hundred others, which took 50
  to 130 ms. Sending the saved edits before the quorum answers might halve that, and was not tried.
- **Any story's 250 ms**, for a lossy link, a rack's cut and one return after a kill. Some laptops
  were on the lossy node after it had begun to lose packets, and a lost packet costs TCP 200 ms. We
  did not trace the other two.
- **A match within 2 s** of a killed rack's being ready, which took 1.5 to 2.9 s.
