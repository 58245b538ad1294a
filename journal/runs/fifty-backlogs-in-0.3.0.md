# Fifty backlogs, before and after the fixes of 0.3.0

Fifty backlogs are now saved in a quarter of the time, and no laptop leaves its node. Showing them everywhere still **misses** the five seconds.

`./quillhouse bench reconnect --nodes 6 --runs 1` ran three times on each commit, in turn, on one idle machine with 32 AMD EPYC cores.
Fifty reporters return with 40,000 edits each, while 150 colleagues type. Each cell has the three runs in order.

| Figure | 42f9f8a8 | b48cfc37 |
| --- | --- | --- |
| All backlogs are saved, s | 13.6, 14.0, 13.4 | 3.1, 4.2, 2.5 |
| They are on every screen, s | 22.6, 21.7, 20.8 | 19.8, 20.3, 13.7 |
| A colleague's key is saved, worst, s | 1.2, 1.8, 1.2 | 1.3, 1.1, 0.7 |
| A colleague's key is seen, worst, s | 22.5, 21.5, 20.7 | 17.8, 18.6, 8.4 |
| The same beside one backlog, ms | 381, 430, 271 | 427, 401, 387 |
| Moves to another node | 25, 27, 14 | 0, 0, 0 |
| Cores that the laptops use | 18.3, 17.5, 17.7 | 15.8, 16.3, 11.6 |

The generator was late in every run, by 85 to 332 ms at p99. The 200 laptops share the machine, and each merges all fifty backlogs.
They wait for each other's cores, as [a later trace](crowds-and-a-laptop-of-its-own.md) shows.
