# The full-size fault run at c5000d44 lost nothing, and failed

It played 6 of its 40 rounds after the one with no fault. It missed the five seconds in five, and `cluster recover` never ended in the sixth.

```sh
taskset -c 0-27 ./quillhouse faults --hot-characters 100000 --seed 20270109 --minutes 19
```

All 30 nodes and 4,200 laptops shared 28 cores, with compilers on the other four. The host withheld 32% of the processors' time, and the load average was near 280.
A save took 1.8 s at the median before any fault. So the times below say little about servers that have their own processors.

| Round | Edits saved | Save, median, s | Last copy matched, s | Stories late |
| --- | --: | --: | --: | --: |
| `none` | 28,669 | 1.8 | 4.9 | 0 |
| `laptops-restored` | 143,123 | 3.7 | 6.7 | 2 of 2,638 |
| `lone-witness` | 75,919 | 24.7 | 30.4 | 775 of 3,508 |
| `one-way-cut` | 29,561 | 3.7 | 13.0 | 281 of 1,878 |
| `desk-cut` | 31,804 | 12.8 | 16.6 | 629 of 1,904 |
| `old-witness` | 78,169 | 19.2 | 25.0 | 407 of 4,039 |
| `two-disks-lost` | 1,154,720 | 2.8 | 2.0 | 0 |

NOTHING_LOST held in 2.2 million cases. No text, read, field, sign-off, page of the feed or PUT was wrong, and no revoked token got an answer.
TWO_DISKS, WHOLE_EDITS, NOT_TRAPPED and OWN_SHARE had no cases.

**We ended `cluster recover` by hand after nine minutes**, all of which the wire was closed. That was the product's fault:
[the repair began again and again](../bugs/wire-scripts-and-backups/the-repair-began-again-for-ever.md). It used up the time for the other rounds.
