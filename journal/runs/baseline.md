# The baseline

The baseline is commit **9b1b1ad**, the first at which the whole desk could type, save and watch,
with the benchmarks to show it. Nothing had been tuned, and later versions are measured against it.

[docs/benchmarks.md](../../docs/maintain/benchmarks.md) describes each benchmark. Bold figures missed their
target.

## `desk`

30 servers on separate virtual machines in three racks, without TLS; 4,200 laptops on others. Each
column is one run of 20 s after 15 s of warm-up, on a new cluster. Every copy was equal, and nothing
was refused.

| ms | 2-core servers, 8 load machines | The same, under a profiler | 4-core servers, 22 load machines |
| --- | --: | --: | --: |
| Hot story: saved p50, p99 | 5.3, 16.9 | 6.7, 28.0 | 8.9, 18.8 |
| Hot story: seen p50, p99 | 14.6, **37.0** | 20.0, **48.6** | 18.0, **342** |
| Other stories: saved p50, p99 | 4.4, 16.5 | 4.6, 26.8 | 6.7, 17.3 |
| Other stories: seen p50, p99 | 5.5, **25.8** | 6.7, **36.4** | 8.5, **22.1** |
| A bare round trip and fsync: p50, p99 | 1.4, 4.0 | 1.8, 14.4 | 2.7, 7.3 |
| Largest node, MB | 354 | 316 | 290 |

With all 30 nodes and all the laptops on one machine that was busy with other work (load 120 on 32
cores), `desk` also completed with every copy equal, at the commit's near ancestor bc6aaec. Its
times, p99 of 2.7 s saved and 4.6 s seen, measure that machine.

## `hot`

On one quiet 32-core machine with 30 nodes, one run. Scattered: saved p50 3.1 and p99 5.7 ms, seen
4.1 and 10.5 ms. With all typists at the end of one line: saved 2.6 and 4.6 ms, seen 3.3 and 6.7 ms.
The largest node had 488 MB.

## `open`

On one quiet 32-core machine, three runs: the big story alone in 546, 485 and 467 ms; 600 at once in
32.4, 29.0 and 29.1 s. See [opening.md](../decisions/opening.md).

## `reconnect`

On one 32-core machine with 30 nodes, one run.

| | Saved | Caught up | The others: saved p99 | Their seen p99 | Their worst seen |
| --- | --: | --: | --: | --: | --: |
| One reporter | 132 ms | 1,138 ms | **66 ms** | **91 ms** | 103 ms |
| 50 reporters | 4.1 s | **13.5 s** | **3.3 s** | **6.4 s** | **7.3 s** |

The generator was 835 ms late at p99, and the largest node had 555 MB.
