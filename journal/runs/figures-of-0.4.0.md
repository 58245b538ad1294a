# The figures of release 0.4.0

We measured the targets beside release 0.3.0 (f886e63a), and **most are missed**. [The page](../../docs/performance.md) has the figures, and this entry has every run, with those that were void or gave nothing.

## Method

Each sitting had a new virtual machine of 32 cores (AMD EPYC). Only printed figures could be taken off it, so a script rebuilt the result files from them, to three digits and without timelines.
*Withheld* is the time that the machine's processors waited for their host, as a share of the time that they ran. Over 10% makes a run void, as it did [for 0.2.0](final-figures.md). No run was repeated to get a better figure.
Only Hocuspocus's void search was made again, and that raised our target.

Every command is `quillhouse bench`, with `--runs 1 --json`. "6+20" means `--warm-up 6 --seconds 20`. *Old* is 0.3.0.

## The first sitting, at 50b17c63

The runs in one row shared the machine, on the cores in brackets and one disk. All runs of `capacity` are 6+8. *Three* is `capacity --servers nodes --within 100 --idle 0 --from 4000` on cores 0 to 11,
and *nine* is the same with `--sizes 9 --from 8000` on cores 12 to 31. Their old runs had the new load, by `--nodes-from`.

| Runs | Seeds | Withheld, % | Outcome |
| --- | --- | --: | --- |
| Old three; `capacity --servers hocuspocus --within 100` (12-21); `capacity --servers nodes --within 20 --from 1500 --halvings 2` (22-31) | 4101, 4121, 4122 | 24 | Void. They held 3,750, 750 and 500. |
| New three; `capacity --servers relay --within 100 --relay-from 12000` (12-31) | 4101, 4123 | 6 | 3,750. The relay held 10,500 and missed 12,000, and was stopped after 330 s. |
| Old three; old nine | 4102, 4111 | 9 | 3,250. Nine held 7,000, void from a late generator. |
| New three; new nine | 4102, 4111 | 1 | 4,250. Nine held 13,500 with the generator 10 ms late, and was stopped after 330 s. |
| Old three; `capacity --servers relay --within 20 --relay-from 8000 --halvings 2` (12-21); Hocuspocus's `report.js hot --tls` and then `hot --nodes 3 --cores-per-node 1`, 10+15 (22-31) | 4103, 4124, 4401 | 0 | 3,750. The relay held 7,500, void from a late generator. Both `hot` runs are valid. |
| New three; new nine | 4103, 4112 | 2 | 4,250. Nine held 12,000 with the generator 5 to 10 ms late, and was stopped after 330 s. |
| `browser --nodes 3`, 2+15, and then with `--backlog TYPED` | 4301, 4302 | 1 | Valid. Release 0.3.0's benchmark has no fifty backlogs, so it was not run. |

Then `reconnect --nodes 9 --typists 12`, 6+27, and `open --nodes 9`, 6+20, each had the whole machine. Each build ran its own benchmark and laptops, with seeds 4201 to 4203 and 4211 to 4213. The columns are in the order of the runs.

| | Old | New | Old | New | Old |
| --- | --: | --: | --: | --: | --: |
| Withheld, % | 3 | **19** | 8 | 6 | 2 |
| `reconnect`: the generator's lateness at p99, ms | **42** | **30** | **104** | 2.6 | **242** |
| Fifty backlogs are saved, s | 2.9 | 6.2 | 2.7 | 3.0 | 2.6 |
| They are on every typist's screen, s | 4.1 | 8.2 | 9.9 | 6.4 | 3.4 |
| All have caught up, s | 8.8 | 11.2 | 10.5 | 6.7 | 8.4 |
| The typists' seen p99, s | 1.8 | 3.3 | 7.9 | 1.4 | 1.7 |
| `open`: an ordinary story, ms | 22 | 41 | 17 | 33 | 23 |
| The big story, ms | 199 | 158 | 186 | 127 | 206 |
| The last of 600, s | 9.6 | 6.9 | 8.8 | 5.5 | 10.0 |
| The same while 150 type, s | 12.6 | 10.4 | 11.3 | 8.8 | 12.0 |
| The generator's lateness meanwhile, ms | **384** | **29** | **237** | **27** | **377** |

Bold figures make a run void. The third new run did not fit into the sitting.

Release 0.3.0's `capacity` shows as 3,250 on the page, since one of its two runs at 3,750 is void and the median of two is the worse. The fairer gain is 3,750 to 4,250, or 13%.

## The second sitting, at e3547290

**This build is not the release's.** It has the slow node's share and the bound on its gap, which 3739c673 took out two minutes after the sitting began. Five desks, `desk`, `failover` and `saturation` are the loads that they could have changed.
Withheld time is known only for each row as a whole.

- *Five* is `election --case desks --desks 5 --characters 200000 --nodes 9 --cores-per-node 2 --processes 3`, 30+120. Its old runs had the new load.
- `failover` is 15+40. Each build ran its own benchmark, since [a kill's fix](../decisions/a-kill-traced.md) is in the laptop.
- *Catch-up* is `catch-up --cores-per-node 1 --scale 0.5 --warm-up 5 --stories 6000 --faults restart,empty,blackout`. Its old runs had the new load and no blackout, which that load cannot stage on an old data folder.

| Runs | Seeds | Withheld, % | Outcome |
| --- | --- | --: | --- |
| `failover --fault kill,pause`, old and then new | 4611 | 0 | Valid |
| Five, old and then new | 4601 | 0 | New is valid. |
| Catch-up three times, with old and new at once and swapping cores (20-25, 26-31); `failover --fault` with `cut`, `power`, `disk` and `loss` in turn (0-19) | 4621 to 4623, 4631 to 4634 | 1 | Valid |
| `failover --fault kill`: old, new, old, new | 4612, 4613 | 3 | Valid |
| Five, old and then new | 4602 | 2 | Void: late |
| `capacity --servers hocuspocus --within 100 --processes 1`, 6+8 (0-7) | 4125 | 0 | Valid: 1,000 on 0.98 cores |
| Beside it, `import --only-import --scale 0.3`, 10+10, and `desks --nodes 3`, 60+20 (8-15) | 4652, 4503 | 0 | Valid |
| Beside it, `train --nodes 3`, and `refill --stories 20000`, 15+15 (16-21) | 4502, 4505 | 0 | `train` was stopped after 150 s. `refill` is valid. |
| Beside it, `text --traces DIR --yardstick trials/rivals/crdt` (22-27) | 4501 | 0 | Valid |
| Beside it, `saturation --holds 500 --times 1,4 --nodes 3 --node-cores 28,28,28 --laptops light`, 10+15, and `delivery --nodes 3` (28-31) | 4651, 4504 | 0 | Valid. `delivery` had printed its report, but had not yet exited, at its limit of 80 s. |
| `desk`, 20+20, new and then old, each with its own laptops | 4641 | 32 | Void, and 185 and 426 ms late |
| Five, new and then old; then `election --case crowd --nodes 3 --processes 1`, 20+40, and `desk --laptops light --nodes 3 --cores-per-node 2`, 15+30 (0-19) | 4603, 4653, 4654 | 14 | All void. The last two had punctual generators. |

| Five desks | Old | New | Old | New | New | Old |
| --- | --: | --: | --: | --: | --: | --: |
| The generator's lateness at p99, ms | **12** | 4.7 | **11** | **19** | **69** | **32** |
| Hot stories: saved p50, ms | 32 | 9.9 | 90 | 18 | 67 | 459 |
| Saved p99, ms | 210 | 81 | 652 | 194 | 452 | 1,519 |
| Seen p99, ms | 342 | 156 | 900 | 330 | 611 | 2,057 |
| CPU for each key, µs | 639 | 513 | 701 | 592 | 671 | 706 |
| Allocated for each key, kB | 36 | 20 | 45 | 21 | 23 | 40 |
| Lists that were partial | 0 | 10 | 5 | 20 | 27 | 13 |

| `failover`: the worst key above calm, ms | Old | New | Old | New | Old | New |
| --- | --: | --: | --: | --: | --: | --: |
| A node is killed | 212 | 148 | 161 | 283 | 191 | 133 |
| It returns | 174 | 36 | 209 | 125 | 138 | 170 |
| A rack is killed | 598 | 216 | 772 | 319 | 973 | 485 |
| It returns | 205 | 187 | 366 | 305 | 674 | 477 |
| The worst save in the calm before the rack's kill | 49 | 87 | 38 | 107 | 36 | 47 |

**The new build's calm was worse in every pair**, which flatters its figures above calm by 12 to 69 ms. It also had more partial lists in every pair.

## What we got wrong

- **A try of `capacity` takes about 30 s, and we had planned for 20.** Our limit of 330 s stopped three searches. Their files are made from the tries in their logs, and say so.
- `capacity --servers hocuspocus`, with no other server, ends in a `NullPointerException` after its last try. Its file is made from its log too.
- We began the second sitting before the runs on separate machines had judged the last change, and could not stop it.
- Time ran out before two more runs of `browser` and of `desk`, `desk` on [the baseline](baseline.md), `overload`, `train`, the balancer, `aged`, `search`, and `refill` and `backup` at full size.

## Five desks on the final code

The page's five desks ran on nodes that still gave laptops away. So the same command ran three more times at c2f41911, on another quiet machine, with no run of 0.3.0 between them.
They have no pair and no JSON, so the page does not use them. Times are in ms, in the hot stories, and both targets are missed.

| Seed | Saved p50 | Saved p99 | Seen p99 | The generator's lateness, p99 | CPU for a key, µs |
| --- | --: | --: | --: | --: | --: |
| 18949, void | 14.3 | 142 | 234 | 13.7 | 579 |
| 15266 | 10.6 | 59 | 129 | 4.6 | 515 |
| 22472 | 10.6 | 55 | 125 | 4.9 | 517 |
