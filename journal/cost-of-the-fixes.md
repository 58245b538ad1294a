# What the fixes cost the main job

Typing and saving cost the same after the fixes as before them, within the spread of the runs. What
they did cost is availability in rare faults, which [each bug's file](bugs.md) describes.

Each pair of commits ran in turn, four times each, on one machine of 32 cores that did nothing else:

```sh
./quillhouse bench desk --nodes 9 --scale 0.3 --runs 1 --seconds 30
```

That is 1,260 laptops, with no TLS and no faults. Every run ended with equal copies and no refusal.
The full size, failovers and a machine whose processors are full were not compared.

## dde8ae29 and 497a4536

The rows are in the order of the runs. The last was the slowest, and we do not know why.

| Commit | Hot story: saved p99, ms | Hot story: seen p50, ms | Hot story: seen p99, ms | Slowest key seen, ms | Nodes' CPU, cores | Largest node, MB |
| --- | --: | --: | --: | --: | --: | --: |
| dde8ae29 | 7.4 | 4.9 | 11.8 | 24 | 4.2 | 296 |
| 497a4536 | 7.2 | 4.7 | 11.1 | 17 | 4.2 | 339 |
| dde8ae29 | 7.7 | 5.1 | 11.7 | 19 | 4.4 | 397 |
| 497a4536 | 7.6 | 5.3 | 12.4 | 19 | 4.5 | 333 |
| dde8ae29 | 7.8 | 5.1 | 11.6 | 18 | 4.4 | 314 |
| 497a4536 | 7.7 | 5.1 | 11.8 | 26 | 4.4 | 375 |
| dde8ae29 | 7.8 | 4.9 | 11.7 | 35 | 4.3 | 358 |
| 497a4536 | 9.5 | 5.7 | 14.5 | 78 | 4.9 | 328 |
