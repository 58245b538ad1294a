# Threads

A node makes all its decisions on one *core thread*, which also runs the sockets to other nodes and
to its first 128 clients. The other clients' sockets, the disk, TLS handshakes and the building of
texts have threads of their own.

## The problem

The replication code runs on one thread, so that the simulator can run it. Everything that it waits
for is added to every keystroke on the node. A hot story is 700 edits a second in and a million
deliveries out, a rack's laptops all reconnect at once, and in earlier trials CPU was flat from
10,000 to 50,000 edits a second: the cost is in wake-ups and small writes.

## The shape

| Threads | Do |
| --- | --- |
| 1 core thread | The decisions, the sockets to other nodes, and the first 128 of laptops and HTTP |
| Up to 3 I/O loops | The other sockets of laptops and HTTP |
| 1 writer, 3 readers | The disk, and decoding what is read |
| 1 for nodes, 1 to 4 for clients | The arithmetic of TLS handshakes |
| virtual, and 2 for texts | HTTP answers, and building a story's text |

Two other shapes were weighed and not built at first. With every socket on the core thread, a
keystroke crosses no thread, but a thousand writes or one TLS handshake hold up everybody. With
every socket on I/O loops, a keystroke through a guest crosses threads four more times between
nodes. Other nodes are few and are on the path of each save; laptops are many and are at its ends.
So the first are on the core thread, and at first none of the second were. [Measuring](wake-ups.md)
showed that to be half wrong.

- **Each turn of the core thread's event loop ends with its writes**: one for each connection, and
  one wake-up for each I/O loop. An I/O loop is filled to 128 connections before the next is used.
- **Netty runs tasks until none is left**, so a task that schedules its own next slice would starve
  the sockets. `CoreLoop` has its own queue for those, and each turn runs only the tasks that were
  queued before it began.
- **Laptops are served one message each in turn**, for a millisecond, or as long as their queue was
  left waiting. A socket with 64 KB unhandled is not read, so a flood waits in its sender's TCP
  window.
- **The kernel may hold only 128 KB unsent** for a socket. Otherwise it takes megabytes, and the
  node cannot see that a reader is behind.

The first version gave each turn's bytes for a laptop a buffer of their own. For a reader that has
stalled, that is a buffer, a promise and a listener for every few dozen bytes, none of them counted.
Since `2ee5b82` there are two buffers at most.

## Starting

Three nodes started together on a busy machine (load 28 to 64 on 32 cores). CPU and memory are after
15 s, with ZooKeeper and Helix up; the highest is presumably the controller's.

| JVM | Ready after, ms | CPU, s | Resident, MB |
| --- | --- | --- | --- |
| **As shipped**, two runs | 1,155 to 1,274 | 5.8 to 8.4 | 174 to 243 |
| With an ahead-of-time cache (`-XX:AOTCache`), two runs | 488 to 599 | 3.2 to 5.9 | 168 to 216 |
| Without the optimising compiler (`-XX:TieredStopAtLevel=1`), one run | 837 to 914 | 3.1 to 4.4 | 149 to 173 |

The cache halves the start, but making it took a live cluster and 21 s, and it is 66 MB for each
build. A start is far inside its 5 s without it, so it was left out at first; [a starved
machine](restarting.md) brought it in. Tests whose nodes live for seconds use the last row. `init`
takes 1.1 s for 30 nodes, and 1.5 s with TLS.

## The collector: a first look

`bench desk --nodes 3 --scale 0.1`, 15 s measured, twice each, while others used the machine. Pauses
are all safepoints of the three nodes, from their start.

| Collector | Load | Pauses: count, median, longest (ms) | Hot story saved: p50, p99 (ms) |
| --- | --: | --- | --- |
| **G1**, aiming at 10 ms | 87 | 163, 12.5, 84 | 5.1, 21 |
| | 48 | 120, 4.7, 25 | 2.9, 14 |
| ZGC | 77 | 94, 0.2, 29 | 2.6, 10 |
| | 115 | 85, 0.3, 46 | 8.5, 35 |
| Serial | 54 | 63, 7.8, 103 | 1.8, 5 |
| | 173 | 69, 25.4, 334 | 6.4, 39 |

The time to save follows the machine's load more than the collector, so these runs decide nothing.
ZGC's usual pause is far shorter. G1 stays for now because it has compressed pointers and a node has
512 MB; ZGC's memory was not measured here. [A later comparison](collector.md) kept G1.
