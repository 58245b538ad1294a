# The desk's latency: ideas that were not kept

Shorter batching delays, fewer turns of the core thread, a recycled log and changes to TLS were tried
or weighed, and none was kept. Only [the collector](collector.md) changed, and `desk` and `election`
missed their latency targets on the machines that we had.

## The problem

The hot story's last reader saw a key after 11 to 12 ms at the median, against a target of five
times a floor of 1.7 ms. A key waits for two batches, on a home and then on a guest.

Commit 97907bb switches settings every four seconds within a run, and 57e96ce removes it. All runs
here have TLS and are of that change on c9cca13. They used 30 virtual machines of 3 cores and 8 load
machines of 8. **Their hosts were overloaded**: the servers lost 5 to 9 cores to other tenants, and a
bare round trip to the slowest took 11 to 21 ms at the median. So these runs can compare CPU time,
but would hide a gain of 2 ms. The runs are in [trials/results/desk-latency](../../trials/results/desk-latency).
Their `setup` was filled in afterwards, as were those of the collector and of many cores.

## The two delays

These are medians of each second's figure for the hot story, over eight turns of each setting.

| Delay to guests, to laptops (shares of the usual) | Saved p99, ms | Seen p50, ms | Seen p99, ms | Nodes' cores |
| --- | --: | --: | --: | --: |
| **A half, one** (as shipped) | 25.9 | 24.7 | 54.8 | 12.1 |
| None, one | 26.0 | 24.8 | 53.9 | 12.4 |
| None, a half | 29.2 | 25.3 | 79.5 | 13.3 |
| One, a quarter | 31.0 | 26.1 | 62.8 | 12.5 |

We expected a home that sends at once to save 2 ms. An earlier run, with three turns of each of eight
settings, seemed to agree (30.9 ms against 37.7), but this longer one did not. In that run, no delay
at all was the worst (51.5 ms), and sending on a common 4 ms grid of the wall clock was within the
noise (28.4 ms). The question is still open for quiet machines.

## Fewer turns while the core is busy

Three nodes of 8 cores took 9,000 keys a second. A core thread that was turning faster than a
threshold slept until a least time had passed since its last turn. Each setting had four turns.

| Least time between turns, ms | Above this many turns a second | Seen p50, ms | Seen p99, ms | Nodes' cores |
| --: | --: | --: | --: | --: |
| **None** | | 20.9 | 40.4 | 3.79 |
| 0.5 | 2,000 | 21.1 | 50.8 | 3.72 |
| 1 | 700 | 21.6 | 41.8 | 3.49 |
| 2 | 400 | 20.1 | 37.8 | 3.29 |

That saves up to 13% of the CPU. But the hot story's homes pass the two lower thresholds at the
desk's ordinary load, where each hop would then wait. A saturated core never sleeps, so it would
not raise what a cluster holds either. We did not keep it.

## Recycling RocksDB's log

Each store wrote 150 bytes and fsynced, in turn with the others, in rounds of 400.

| Log | ext4 on a loop device: p50 in nine rounds, µs | CPU, µs | ext4 on a busy disk: p50 in three, µs |
| --- | --: | --: | --: |
| **Appended** | 649 to 1,088 | 102 to 165 | 861 to 1,773 |
| `recycle_log_file_num=2` | 345 to 545 | 104 to 159 | 835 to 1,652 |
| `allow_fallocate` | 668 to 1,129 | 106 to 161 | 920 to 1,731 |

Recycling halves an fsync on the loop device, which is 0.4 ms of a save. It saves no CPU, and showed
nothing clear on a plain disk, [as before](storage.md). RocksDB also took the option out of its own
crash test after [a loss of data in recovery](https://github.com/facebook/rocksdb/pull/12918), and
our `FolderCopyDetector` expects logs that are never renamed. That is too much risk for saved edits.

## TLS, and where election night's time goes

Nodes already use BoringSSL, and write one buffer to a connection in each turn. So there is no
native provider to add, and records can only be made fewer by the delays above.

`election --scale 0.3` ran once, with a least heap of 320 MB. Its ten desks were 12,600 laptops and
12,800 keys a second. Nothing was refused, and every copy matched.

| | Saved p99, ms | Seen p50, ms | Seen p99, ms | Slowest round trip p99, ms | Nodes' cores |
| --- | --: | --: | --: | --: | --: |
| Ten desks: hot stories | 87 | 64 | 220 | 108 | 19.9 |
| Ten desks: other stories | 76 | 24 | 123 | 108 | 19.9 |
| The crowd, 1,410 laptops | 25 | 23 | 59 | 34 | 8.1 |

The hot stories **missed** their target of 30 ms above the slowest round trip, by 82 ms. The other
two met theirs, at this reduced size. The busiest node used 0.77 cores. A hot key's 64 ms are about 21 to
be saved, up to 30 in two batches whose length follows the time of a save, and the hops to the
slowest machine. Six nodes' profiles under the ten desks (async-profiler, 46% in the kernel) had:

| Work | Share of CPU, % |
| --- | --: |
| `sync` and `text` | 22 |
| The kernel's sends to laptops | 15 |
| Netty, and our code around it | 15 |
| The disk's threads | 13 |
| TLS | 11 |
| Waiting and waking | 8 |
| The kernel's other sends and reads | 8 |
| Compiling | 6 |
| Collecting garbage | 2 |
