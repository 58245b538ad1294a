# The figures of release 0.2.0

We measured the targets on the last builds, beside release 0.1.0, and **most are missed**. The figures are in [`release-0.2.0`](../../trials/results/release-0.2.0) and [`release-0.1.0`](../../trials/results/release-0.1.0), and this
entry has every run, with those that were void or gave nothing.

## What they show

- **Better than 0.1.0.** Three nodes held 3,250 and 3,750 typists, against 2,250. The hot story is seen twice as soon. A pause costs 39 and 67 ms, against 1,659.
  A story with 4,700 people is seen in 68 ms, where 0.1.0 fell 13 s behind.
- **Worse than 0.1.0.** A rack's kill costs 651 and 1,065 ms, against 354, and its restart 1.1 s against 0.4. Three nodes on one core saved 11,600 keys a second against 14,190, and
  one hold or kill was not answered with 200. The light desk takes 3.8 cores against 2.9. We did not look for the causes.
- **Beside [earlier runs](../decisions/merging.md) of 0.1.0.** 600 opens took 9.1 s, against its 5.9. Fifty backlogs were on every screen in 19 s, where it had not ended after 111 s of measuring.
- **Ten desks are far off.** Keys waited about 2 s on 6 nodes, with 1,222 refusals. We tried no other number of nodes.
- **A year's stories miss every target of `refill` and `backup`.** An empty disk was full in 40 s (target 20) and indexed in 177 (60). While it filled, the saved p99 rose by 91 ms (5).
  A backup took 33 s (20). Its restore was ready in 27 s, but a search was whole only after 127 (60).
- **`overload` has only a void run, and it looks bad.** The other stories' saved p99 was 4.8 s (target 0.1), with 796 retryable refusals. The generator's worst lateness was 1.9 s, which does not cover that. We did not look for the cause.

## Method

Each of six sittings had a new virtual machine of 32 cores (AMD EPYC). Runs in one row shared it, on separate cores but one disk. "Old" is 71ee7eca, which is
[0.1.0 with benchmarks](../decisions/yardsticks.md), and we gave it the present `CapacitySearch`. Only printed figures could be taken off those machines, so the files were rebuilt from them.
Some lack minor figures. Runs that later ones replaced are in `trials/results/final-figures`.

*Withheld* is the time that the machine's processors waited for their host, as a share of the time that they ran. Over 10% makes a row void.
We chose that limit after the first sitting and kept it. It leaves in the first search of capacity, which was the worse one.

All runs of `capacity` had `--seconds 8 --warm-up 6`. A command has `--runs 1` unless it says otherwise. "15+20" means the seconds of warm-up and of measuring.

| Sitting and commit | `quillhouse bench` | Seed | Withheld, % | Outcome |
| --- | --- | --: | --: | --- |
| 1, 38992134 | `capacity --servers nodes`, new `--from 2500` and old `--from 1500`; `--servers relay,hocuspocus --within 100 --relay-from 10000` | 721 | 4 | Nodes valid. Our time limit stopped the other. Its log shows that the relay had held 14,250, and Hocuspocus 1,250 on 0.99 cores. |
| | `desk --laptops light --nodes 3 --cores-per-node 2 --runs 3`, 15+20, new and old | 731 | 22 | Void |
| | `text`; `train --nodes 3`, new and old; Hocuspocus's `hot` three times | 751, 741 | 22 | Void. `text` missed the replay and the tally. |
| 2, 38992134 | `capacity` as before; the relay with `--relay-from 14000 --most 6000` | 722 | 0 | Nodes valid. The relay's generator, on nine cores, was late. |
| | `capacity --sizes 9 --from 7000`; `--servers relay,hocuspocus --within 20 --relay-from 10000 --halvings 2` | 761, 723 | 0 | Valid. The second report was split into two files. |
| | The light desk again | 732 | 0 | Valid |
| 3, c95de944 | `hot --nodes 3 --cores-per-node 1`, 10+15, old, and new with `--runs 3`; Hocuspocus's `hot` three times; `train`; `desks`; `delivery --nodes 3` | 771, 742, 781, 782 | 1 | Our time limit stopped the new `hot` in its last run. The rest are valid. |
| | `saturation --nodes 3 --laptops light` on one core, 5+15, new `--holds 750` and old `--holds 500` | 791 | 0 | Valid, but unequal work. Both sizes were guesses, and too high. |
| | `refill --seconds 40`; `text` | 801, 752 | 15 | Void. We stopped `refill` after 330 s. |
| | `backup` | 811 | 9 | Stopped after 330 s, 112 s into its run |
| | `search --nodes 6`, 10+15; `aged --nodes 6 --laptops light` | 821, 831 | 3 | `search` is valid. `aged` had written 600,000 stories when we stopped it after 500 s. |
| 4, a8dd59ee | `desk`, 20+20 | 841 | 0 | Void: 34 ms late |
| | `failover --fault pause,kill`, 15+30 | 851 | 0 | Valid |
| | `reconnect`, 6+24 | 861 | 0 | Void: 288 ms late. The typing ended before the last merge. |
| | `open --nodes 9`, 6+15 | 871 | 1 | Valid until people type, then 600 ms late |
| | `election --case desks`, 15+15 | 891 | 0 | Void: 5.05 ms late |
| | `election --case crowd --nodes 3 --processes 1`, 15+15, new and old | 892 | 0 | New valid. Old 76 ms late. |
| | `browser --nodes 3`, 2+15; `desks --nodes 3`, 60+20; `hot` as before | 901, 783, 771 | 0 | Valid |
| | `trials/outages-here cut` | 881 | | n1 never became ready, and we kept no log of it. So the other faults were not tried. |
| | `desk`, old | 841 | 257 | Void, and stopped |
| 5, a8dd59ee | `refill --seconds 70`; `backup` | 803, 812 | 22 | Void. Both were stopped after 700 s, `backup` 251 s into its run. |
| | `browser --marks 0`; `refill --stories 20000`, 15+15; old `saturation --holds 750 --times 1,2,4` | 902, 802, 791 | 2 | **`browser` failed**: it took so long that the others had stopped typing. We do not know why. The rest are valid. |
| | `failover`, old | 851 | 0 | Valid |
| | `desk`, old | 841 | 1 | Void: 47 ms late |
| | `desk --tls`, [the baseline](baseline.md) 9b1b1ad | 841 | 2 | Void: 336 ms late |
| | `failover` | 852 | 0 | Valid |
| 6, 9ed7cb9d | `refill --seconds 80`; `backup` | 804, 813 | 0 | Valid. They took 512 and 523 s, on 16 cores each. |
| | `overload --laptops light --nodes 9`, 10+20 | 911 | 0 | Void: 1,504 ms late. Nodes and laptops shared all 32 cores. |

In the sixth sitting the withheld time is known only for both rows together: 12 s in 13,652. The refill coincided with the end of the backup and with the whole restore, on the same disk,
so its 91 ms may be partly theirs. The typing stopped 80 s after the kill, so "until indexed" covers less than half of that time.

The runs on many machines have [their own entry](separate-machines.md).

## What we got wrong

- **Our time limits were too short, and cost seven runs.** A benchmark prints nothing until it has checked its answers. `refill` and `backup` take about four minutes just to fill and index their disks.
  In both logs of `refill`, the disk was full about 50 s after the kill, which includes the node's start. The sixth sitting confirmed the miss.
  `aged` is still not measured. It needs about fifteen minutes to write its stories, which is all that one run could last there, so we did not start it again.
- We planned three runs in turn with 0.1.0 for each main row, and got that only for the light desk. The old `desk`, `failover`, `hot` and `saturation` ran in other sittings than the new, except for the second new `failover`.
  There was no time for the old `open` and `reconnect`.
- Hocuspocus and the relay both did better in the search that we stopped than in the ones that the page quotes. By that search the targets would be 9,500 laptops, and about 2,500 for each busy core.
