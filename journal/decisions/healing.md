# When the whole desk comes back at once

A reconnecting laptop hangs up its other dials as soon as one is answered, and a node that is behind
gives its queue of laptops more time. With 4,200 laptops returning at once, copies then matched in
2.2 to 2.5 s, against 2.7 to 4.1 s before.

The check that had reported a miss was changed too, and part of that miss was its own load. One
failure, on a starved machine, [is still open](#where-it-still-ends).

## The problem

With 30 nodes and 4,200 laptops on one machine of 32 cores, [an earlier independent
check](independent-check.md#earlier-checks) saw copies differ 5.8 s after `desk-cut` (all laptops
cut off, and let back at once) and 5.0 s after `power-cut`. A restarted rack on four cores had
missed the five seconds too ([restarting.md](restarting.md)). Nobody knew where the time went.

We laid each laptop's events from the record beside the kernel's figures for every thread, second by
second, and profiled the two seconds after the heal.

## Where the seconds went

**The check was in its own way.** It asked every copy for its digest from half a second after the
typing stopped. At full size that takes some 20 cores or more for a second, and the reads as long
again. Copies now say when they last changed, and nothing looks until the five seconds are over
(fbd31b8). With that alone, `desk-cut` took 2.3 and 3.2 s, and `power-cut` 0.5 s. We did not repeat
the old check at full size, and its host had also withheld a tenth of the processor. So that the
looking caused the miss is an inference. [A later check](independent-check.md) put the looking back,
on the final code: it cost about a second, and the promise held.

That left too little slack, and the record showed three faults of the product:

1. **Each laptop shook hands three or four times.** During a cut it keeps four connection attempts
   open. At the heal they all get through, and a busy machine finishes all of them before the first
   is welcomed. The nodes accepted 15,000 to 20,000 connections from 4,200 laptops. In the profile
   their I/O loops, mostly greeting and closing, cost more than their core threads.
2. **A node served its laptops for only a millisecond in each turn of its event loop.** When the
   rest of a turn is long, that is a small share. One laptop had two consecutive keys saved 2.8 s
   apart on a healthy connection, and the last thirty to be saved were often all on one node.
3. **One stray message from a node restarted a laptop's whole timeout.** On a machine that was idle
   again, one typist moved at 3.1 s and one watcher at 3.7 s. Those are the longest timeouts for an
   acknowledgement and for silence, each counted from 0.1 s, when TCP would first have got a segment
   through. We did not capture their packets, but `LaptopFailsOverTest` shows that the laptop did
   behave so.

## What changed

- **The first dial that is answered cancels the others**, and has a second to itself (bad83f3). A
  page learns of an answer only when its WebSocket is open, so a browser saves less.
- **The queue of laptops may be served for as long as it was left waiting**, up to 100 ms, but only
  until each has had one message handled (38263b5).
- **After three missed heartbeats a laptop pings, and only the pong resets its timeout** (bad83f3).

Whole runs differed more than the changes did. So one run switched them from round to round, in
turn. Seconds until the last copy matched:

| | Neither | Fewer dials | Fewer dials, and more time for the queue |
| --- | --- | --- | --- |
| **Full size, TLS, cut for 10 s** | 3.3, 4.1, 2.7 | 2.8, 2.8, 2.1 | **2.5, 2.2, 2.3** |
| Its connections accepted, thousands | 17.5, 20.3, 15.3 | 6.8, 7.9, 6.9 | 6.6, 7.3, 8.0 |
| 9 nodes and 1,100 laptops on 6 cores, TLS, 10 s | 3.0, 3.5, 4.0 | 3.6, 2.6, 1.9 | 2.7, 1.9, 2.0 |
| 12 nodes and 1,400 laptops on 6 cores, no TLS, 3 s | 2.7, 1.5, 1.3 | 2.2, 2.7, 1.3 | 2.3, 2.0, 1.4 |

The ping was on in all but the full size's "neither". A run's first round has cold code, and with
every change took 3.0, 4.7 and 2.9 s in the three settings. At full size with TLS and the default
hot story of 500,000 characters, a first `desk-cut` took 3.2 s, and `rack-loss` 0.9 s:

```sh
./quillhouse faults --tls --seconds 10 --faults desk-cut,rack-loss
```

**Failing over** was checked too, on 9 nodes and 500 laptops with TLS. The worst save in a `pause`
had a median of 329 ms with the changes (222 to 1,219), and 256 ms without (138 to 819), in eleven
rounds each. The victims differed, so that neither shows a cost nor rules out a small one. As the
very first round of another run, with the changes, it was 2.8 s.

## Where it still ends

24 nodes and 1,750 laptops on six cores, each JVM told that it has 32. That is over twice the
laptops, and four times the nodes, that a core has at full size. The rest of the machine was busy
too.

| Code | After setting up | Each `desk-cut`, s |
| --- | --- | --- |
| Before | held | 4.0, 2.6 |
| Before | held | 3.2, 3.1, 2.6, 1.9 |
| More time for the queue, alone | **29.8 s: broken** | 3.3, 3.5, 3.8, 4.8 |
| All three | 2.8 s | 3.4, 3.2, 2.9, 2.8 |

In the broken run the cores could not carry the load with no fault at all. Nodes lost each other,
the hot story's shard moved, and 100 to 300 laptops a second went on leaving one slow node for
another. **Nothing shows that this is fixed.** A laptop's timeout stops at 3 s, since more would
break the promise after a cut, so a cluster that is slower than that keeps paying for moves.

## Wrong guesses

- That the queue was the main cause. Giving it more time, alone, gained nothing: 2.8, 2.6 and 1.9 s
  in the table's last setting, with more dials than before. It stays for what it adds to fewer
  dials, which is small and rests on six rounds.
- That tokens, or packing each laptop's catch-up, were the cost. They were 7% and 11% of the core
  threads, which were a seventh of the whole.
- That two dials would do instead of four. On paper, a slow line's second dial would be hung up on
  before it finished, for as long as the first waited on a dead node. Not built.
