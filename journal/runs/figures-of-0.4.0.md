# The figures of release 0.4.0

We measured the targets beside release 0.3.0 (f886e63a), and **most are missed**. [The page](../../docs/performance.md) has the figures, and this entry has every run, with those that were void or gave nothing.

## Method

Each sitting had a new virtual machine of 32 cores (AMD EPYC). Only printed figures could be taken off it, so a script rebuilt the result files from them, to three digits and without timelines.
*Withheld* is the time that the machine's processors waited for their host, as a share of the time that they ran. Over 10% makes a run void, as it did [for 0.2.0](final-figures.md). No run was repeated to get a better figure.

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

## What we got wrong

- **A try of `capacity` takes about 30 s, and we had planned for 20.** Our limit of 330 s stopped three searches. Their files are made from the tries in their logs, and say so.
- `capacity --servers hocuspocus`, with no other server, ends in a `NullPointerException` after its last try. Its file is made from its log too.
- The first sitting ran out before `text`, `train`, `desks`, `delivery`, `refill` and two more runs of `browser`.
