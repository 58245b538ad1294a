# A machine with many cores

A large machine runs several nodes, all in one rack, and a node keeps its one core thread. Three
machines of 8 cores kept up with 22,400 keys a second as nine nodes, and fell far behind as three.

## The problem

A node makes all its decisions on [one thread](threads.md). With its I/O loops, disk and collector
it keeps fewer than two cores busy, however many the machine has.

## The options

- **A core thread for each group of shards**, in one process. A laptop's connection carries stories
  of any shard, so each message would cross a thread, and [that is what costs](wake-ups.md). Quotas
  and peers' connections would have to be shared. It was not built.
- **Several nodes.** This needs no new rule. A shard's homes are in three racks, so a machine whose
  nodes share a rack never holds two copies. The systemd unit became a template, and `init` and
  `cluster add` warn of a host in two racks. They do not refuse it, because a trial cluster has all
  its racks on one machine.

## The numbers

`bench saturation --holds 5000 --times 1`, with TLS, in turn on the same three virtual machines. The
code was c9cca13, with `-Xmx4g` and a least heap of 320 MB. The hosts were overloaded. The runs are
in [trials/results/many-cores](../../trials/results/many-cores).

| Nodes on each machine | Keys saved a second, of 22,400 | Seen p99, ms | Busy cores, of 24 |
| --: | --- | --- | --- |
| 1 | 16,800, 8,400, 9,100 | 19,200, 19,400, 18,800 | 5.7, 5.7, 5.6 |
| **3** | 22,400, 22,100, 22,400 | 158, 290, 1,125 | 10.1, 10.4, 11.2 |

So three nodes use more of a machine, but they still **missed** a seen p99 of 100 ms at this load. We
did not search for the most that either holds. The runs came before nodes shed load.
