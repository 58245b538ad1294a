# A node accepted one caller in each turn

**Found by** the first run of `bench dials`, in which 2,029 readers dial three one-core nodes at once beside 4,280 keys a second, and one node is killed a second later.

**How it showed.** In one run no handshake ended for over 20 s, and the last readers were live after 37 s. They got in only once the typing had stopped. The kernel's queue of each port held its full 4,096 callers, most of whom had hung up.

**Cause.** Netty's epoll listener takes a new socket's number for a short read, and so accepts one caller in each turn of its loop, although it is set to 16. A busy node has about a hundred turns a second, or far fewer.
A laptop dials again each second and gives a dial up within ten. Once the queue was ten seconds long, every handshake was with a caller who had gone, and the dials that followed kept it full. The port for other nodes had the same limit.

**Fix.** The listener ignores that hint, and accepts up to 16 in a turn. Each row is one run, on a machine that was busy with other work.

| Nodes | A reader is live again, p50, s | Worst, s | Typists' worst save, s |
| --- | --: | --: | --: |
| Before, with carets and a story of 20,000 characters | 8.6 | 37.5 | 2.2 |
| Before | 10.0 | 28.2 | 1.7 |
| The newest callers first, but still one in a turn | 25.4 | 31.9 | 1.7 |
| 16 in a turn | 6.5 | 8.3 | 2.2 |

**Wrong guesses.** We first blamed the queue for the handshakes' thread, which was idle. Then we believed the 16, and built [a queue that serves the newest first](one-caller-in-each-turn.patch). It never held more than one caller.
We left it out. It would matter if a storm were to last at a node that takes under 500 callers a second.

**Tests.** `TransportTest`.
