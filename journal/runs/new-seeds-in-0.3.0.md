# New simulator seeds, after the last change to the rules in 0.3.0

We ran seeds 97000000 to 97013999 at eeeeb8de, a thousand at a time on four cores. **Two of the 14,000 failed**, both with a stall. None lost an edit or gave a wrong answer, and no cap was passed.
The aim was 30,000 with no failure, and is missed.

| Seed | Founders | Why a read got "not now" |
| --- | --: | --- |
| 97003610 | 6 | A home's two witnesses died 2.2 s apart, and a rack was then cut off. |
| 97013881 | 6 | One witness died, and the other's rack was cut off 6.4 s later. The home had restarted in between, so it had counted only 3.9 s of the 5 after which it drops the pair. |

Both are [the wait for a lost pair of witnesses](../bugs/replication/a-rack-cut-off-just-after-a-witness-died.md). A failure's message now names such a pair. We added no allowance.
