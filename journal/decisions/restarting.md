# Restarting a rack on a starved machine

To get a restarted rack caught up sooner, nodes use BoringSSL for TLS, fetch 256 stories at once,
and start from an ahead-of-time cache. We tried and removed two changes that passed the test only by
moving its clock: holding `/ready` back, and thread priorities.

With those three changes the five seconds mostly held on six cores, and still failed on four. They
[hold on four](#measured-again) now, but because the check and the machine changed, not the product.

## The problem

Copies must match within five seconds of a rack's return. With twelve nodes, 400 laptops and TLS all
on four to six cores, they did not:

```sh
taskset -c 24-29 ./quillhouse faults --nodes 12 --laptops 400 --hot-characters 100000 --seconds 8 --seed 5 --faults rack-loss,rack-loss --tls
```

## The first attempt

After `rack-loss`, copies still differed 10.8 s after the last node was ready ([run
8](../runs/fault-runs.md#the-first-runs)). Nothing was lost and no answer was wrong. We changed the product
and not the test, and **it still missed the five seconds**: see the row "All but the wait".

**Where the seconds went.** The kernel's figures for each thread showed the core thread waiting
about ten times as long as it ran. A new JVM needs a second or so of that thread to catch up, and
half a second of another for its first TLS handshakes. It said that it was ready before either, and
started Helix and ZooKeeper just then. Peers hung up after 2 s, and so made it do the handshakes
again. The first guess was that TLS alone was to blame; the run without it showed otherwise.

**What changed** (7f2aa5b, e4e821b, 0619729):
- `/ready` waited until the node had fetched what it missed, for 5 s at most. This was taken out
  again; see below.
- Helix, ZooKeeper and the search index start only after that fetch.
- A new connection that has been accepted is allowed 4 s of silence, not 2.
- A complete home lists 32 buckets at once, not 4.
- A node shakes hands with itself while its disk opens.

Every run, with 12 nodes, 400 laptops, seed 5 and `rack-loss` for each round. The machine's load
average was 90 to 190 on 32 cores, and pinned cores were shared with that, so no two runs were
starved alike. Times are seconds, one for each round.

| Code | Setting | Start to ready | Copies last seen to differ | Seen to match by | Verdict |
| --- | --- | --- | --- | --- | --- |
| Before | TLS, 6 cores | 16.6, 10.2 | 8.3, 4.5 | 10.2, 5.5 | **broken** |
| Before | No TLS, 6 cores | 7.0, 11.9 | 4.0, 10.0 | 5.2, 15.9 | **broken** |
| Before | TLS, all cores, `nice -n -10` | | 4.0, 2.1, 5.5 | | **broken** |
| Before (34c6e7a) | TLS, 6 cores | 28.7, 24.0 | 8.0, 8.0 | 10.1, 10.1 | **broken** |
| All but the warm handshake | TLS, 6 cores | 27.4, 21.1 | 0.5, 5.0 | 4.8, 7.0 | held, but only 77% were seen to by 5 s in the second round |
| All | TLS, 6 cores | 21.7, 17.6 | never | 2.6, 2.3 | held |
| All | TLS, all cores | 19.7, 19.2 | never | 4.3, 2.2 | held |
| All | No TLS, 6 cores | 14.9, 14.8 | never | 2.9, 3.6 | held |
| All but the wait before `/ready` | TLS, 6 cores | 24.1, 14.3 | 6.0, 5.4 | 8.5, 6.5 | **broken** |
| All | TLS, 4 cores | 55.5, 72.9 | 11.0, 11.3 | 16.4, 16.8 | **broken** |

The five seconds count from `/ready`, so holding that back moves the start of the clock, and the
last row but one shows that this is much of the gain. It also broke the meaning of `/ready`, since
the node took laptops meanwhile. So it was removed, and that row is the code as it then stood. What
the other changes gave, each alone, was not measured.

Even with that wait it failed when a node is so starved that it takes about a minute to start, where
a busy machine takes 1.2 s. Seven of the eight nodes were then in sync for no shard when their 5 s
ran out. It held with starts of up to 22 s, marginally at 21 to 27 s, and was not tried between.
About half of a node's processor time in its first minutes goes to the JVM's compilers. The
ahead-of-time cache in [threads.md](threads.md#starting) was tried next.

**The 8 s save in the rolling restart** very likely had the same cause. The logs show the next node
being stopped 2 s after one had said that it was ready, while that one was still failing handshakes.
Their common shards then had one home that could vote. Two of the runs above went on to a rolling
restart, and the worst saves took 497 and 643 ms. That was with the wait; without it, whoever
restarts nodes in turn must wait until the last has caught up, not for `/ready`.

The longer timeout could have slowed the healing of a cut. So 0619729 also had 6 nodes, 200 laptops
and TLS under four kinds of cut, `pause`, `old-witness`, `mixed` and `blackout`. All held, and
copies matched within 2.1 s of each cut.

## The second attempt

From the kernel's figures for each thread, and a line from each restarted node every 400 ms:

- The cores were full, and a restarted node's core thread got about half a second of them in ten.
  The optimising compiler took 35 to 40% of all the nodes' time.
- **Two to six seconds passed before it reached its peers.** It has 22 handshakes to make, on one
  thread, in code that is not compiled yet. Those that passed four seconds were given up and made
  again.
- The rest went in repair: some 60 stories, each asked of two peers, 32 at a time, and each a dozen
  turns of threads that had to wait for a core.
- Helix and Lucene were not the cause. They start afterwards, or after ten seconds.

### What changed

- **TLS is BoringSSL's** (91d6168). Peers were then reached in 2.3 to 4.4 s, in a run that was
  starved twice as badly. Loading it makes a start longer.
- **A complete home fetches 256 stories at once** (e67395c). One that is refilling still takes 32.
- **`build` makes an ahead-of-time cache** (b851720), by restarting one node of three on loopback.
  It roughly halves the time to start, and so what there is to catch up on. It is 90 MB, and took 43
  to 81 s on this busy machine. Only `build` and `test` make it: in the background or on first use,
  it would compete with the very nodes that it is for.

### Every run

Seconds for each of the two rounds. The cores were mostly ours, but the machine's other 26 were
overloaded (load 100 to 370), and the same start took up to twice the processor time from one run to
another. The rack that is killed differs too. So only the alternated runs on six cores compare well.
The runs marked * came before the fault run's load grew by sign-offs, `put` and search.

| Cores | Code | Start to ready | Last seen to differ | Seen to match by | Five seconds |
| --- | --- | --- | --- | --- | --- |
| 6 | Before | 26, 35 | 7.4, 6.5 | 9.1, 8.4 | **broken** |
| 6 | Before | 27, 23 | 7.1, 4.5 | 8.6, 5.6 | **broken** |
| 6 | All three changes (load 330) | 16, 13 | 7.1, 3.0 | 8.6, 4.3 | **broken** |
| 6 | All three | 19, 12 | 3.4, 3.0 | 4.7, 4.4 | held |
| 6 | All three | 12, 12 | 2.6, 2.8 | 3.4, 3.5 | held |
| 6 | Without the cache | 21, 24 | 4.1, 4.2 | 5.1, 5.4 | held, but only 99% were seen to by 5 s |
| 4 | Before* | 31, 62 | 6.6, 12.0 | 8.3, 16.1 | **broken** |
| 4 | Before* | 28, 29 | 6.8, 6.6 | 9.5, 8.5 | **broken** |
| 4 | The optimising compiler's thread at `nice` 10, by hand* | 30, 25 | 6.1, 4.3 | 8.1, 6.0 | **broken** |
| 4 | The cache alone* | 17, 14 | 4.0, 6.6 | 6.3, 8.6 | **broken** |
| 4 | The cache, and 256 at once; other work on the cores | 25 in the first | 8.4, 5.3 | 12.0, 6.9 | **broken** |
| 4 | Without the cache (load 370) | 46, 49 | 10.0, 10.8 | 15.8, 15.9 | **broken** |
| 4 | All three (load 310) | 32, 25 | 10.0, 7.6 | 15.2, 8.8 | **broken** |
| 4 | All three, and thread priorities | 43, 37 | 0.6, 0.5 | 8.5, 10.8 | not seen broken; see below |
| 4 | All three | 20, 22 | 6.0, 4.6 | 8.1, 5.8 | **broken** |

### What lost

**Thread priorities** (3c888fa): the core and the disk at `nice` -10, the compilers at 5. The run
passed, but `/ready` is answered by threads that had kept the usual priority, and came up to 6.7 s
after the node was ready. That moves the clock, and by their own logs the nodes still took 5 to
10 s. Without their compilers the core threads used two to three times the processor time. It also
needs a privilege.

## Measured again

The runs above shared their cores with a machine at a load of 100 to 370, and with a check that read
every copy during the five seconds. It [no longer does](healing.md). These had a load of 30 to 80.
The node's start and its repair are unchanged, so the gain is not the product's.

| Cores | Setting | The last copy matched, s | From the last node's "ready" in its log to the last "caught up", s |
| --- | --- | --- | --- |
| 4 | The old check | by 2.9, 4.2 | 3.0, 4.7 |
| 4 | The new check | 0.9, 0.9 | 1.8, 3.0 |
| 4 | With [healing.md](healing.md)'s changes | 1.3, 1.3 | 2.5, 1.9 |
| 4 | The same, without the cache | 1.7, 0.9 | 3.4, 1.4 |
| 2 | The same, with it | 3.4, 4.4 | **6.1, 6.0** |
| 4 | Both compilers at `nice` 10 | 1.3, 2.5 | not taken; each node took 2.2 to 7.7, against 1.8 to 4.2 |

The clock starts when `/ready` has been answered, which a starved node did up to 2.3 s after its log
said so. So two cores hold only by that clock.

**The profile is flat.** In the five seconds after it was ready a node used about 1.6 s of
processor: half in the compilers, 0.35 s on the core thread, 0.08 s reading its disk and 0.04 s in
handshakes. Of the core's share, taking in chunks was 13%, linking lambdas 6%, and opening stories
for peers 5%. So repair in batches and resumed handshakes were not built: each could save a few
percent of the whole. The core waited ten times as long as it ran, but holding the compilers back
made it slower.
