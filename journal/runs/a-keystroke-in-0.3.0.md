# What the fixes of 0.3.0 cost a keystroke

A key takes about 1 ms longer at p99, and nodes spend about a quarter more processor time and memory on it. We did not trace which fix costs that.

`./quillhouse bench hot --nodes 6 --runs 1 --where scattered` ran three times on each commit, in turn, on one idle machine with 32 AMD EPYC cores.
It has TLS, and 150 people who type 900 keys a second into one story. Each cell has the three runs in order.

| Figure | 42f9f8a8 | 5f3f586a |
| --- | --- | --- |
| Key to saved, median, ms | 2.6, 2.4, 2.2 | 2.6, 2.5, 2.5 |
| The same, p99 | 7.4, 6.9, 6.6 | 8.3, 7.9, 7.4 |
| The same, worst | 20.5, 16.4, 19.6 | 21.1, 32.7, 16.4 |
| Key to seen, p99, ms | 13.0, 12.5, 11.8 | 13.7, 13.3, 12.7 |
| The same, worst | 24.9, 20.0, 24.7 | 29.3, 41.6, 24.0 |
| All nodes' processor time for each key, ms | 2.4, 2.3, 2.2 | 3.0, 2.9, 2.8 |
| The busiest node, cores | 0.78, 0.74, 0.63 | 0.60, 0.57, 0.57 |
| Allocated for each key, kB | 38, 38, 39 | 49, 49, 49 |
