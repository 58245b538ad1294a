# A balancer pays by the packet

A node sends a reader behind a load balancer at most one packet in 20 ms, and a standby withholds its
counts of a busy story until it is asked. With 1,260 laptops behind a balancer of 4 cores, the worst
wait with no fault fell from 4 s to 0.08 s.

## The problem

[Standbys](failover.md) made keys wait for seconds behind the shipped HAProxy. We had guessed at a
storm of dials, and two cures for that failed. So we counted what the laptops sent and received.

| In calm | A second |
| --- | --: |
| `Edits`, nearly all to the hot story's 405 laptops | 31,000 |
| `Progress` | 11,500 |
| Heartbeats | 4,500 |
| Dials | 40 |

There was no loop of dials. Each message was a packet on each side of the balancer, whose machine was
nearly full without standbys. They added a third more, and TCP then resent 1,700 segments a second.

There were two loops in a failure, and both were in our configuration.

- A health check had 200 ms for its TLS handshake. A busy balancer does handshakes last, so it marked
  every node down, and back up.
- A connection to a node had 2 s, and three retries. For 90 dials a second from laptops, the balancer
  began over 400 handshakes with nodes.

Laptops had a fault too. One whose standby landed twice running on the same node took the balancer
for a proxy of that node, and did not try again for minutes. By our reckoning that left one in
30 with both connections in one rack.

## The options

- **Withhold the counts of a busy story.** From 100 edits a second, the standby sends a count only in
  place of a heartbeat, and the laptop asks when its stream has stopped for one timeout. `Progress`
  fell to 4,400 a second. It costs one round trip in a failure. Kept.
- **Nagle's algorithm** for readers behind a proxy (735efd0d). It batches only when the balancer falls
  behind, and so keeps it full, with nothing to spare for a failure.
- **One write in 20 ms** for those readers. It costs a reader of a busy story 10 ms on average. A
  typist, and the first key after a pause, do not wait. Kept, with checks once a second and 5 s to
  connect.

A node knows that a connection is proxied by its `X-Forwarded-For`.

## The figures

`bench failover --scale 0.3 --fault pause --balancer`, with TLS on both sides, on nine VMs of 2 cores.
**Each row is one run, on VMs of its own.** Times are the worst wait to be seen in any story, in ms.
The runs are in [trials/results/balancer](../../trials/results/balancer). The counts above came from
temporary counters in the laptops, and from the balancer's kernel.

| Design | Balancer's idle cores | Calm | Node paused, above calm | Rack paused | Rack returns | Rack paused again |
| --- | --: | --: | --: | --: | --: | --: |
| Before | 0.4 | 3,985 | 0 | 3,553 | 0 | 0 |
| Withheld counts, and Nagle | 0.6 | 294 | 219 | 312 | 955 | 349 |
| Withheld counts, and 20 ms | 1.2 | 83 | 304 | 685 | 777 | 1,030 |

The zeros say only that calm was as bad. **The target of 1 s is missed by 30 ms**, in the rack's
second pause: one reader left only after three missed heartbeats, so it had no standby that worked.
While it replaces 900 standbys, the balancer is still full for 6 s, and still marks healthy nodes
down. Other faults, and the full size, were not measured behind it.
