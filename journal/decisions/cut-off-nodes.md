# A node that is cut off must not trap people

A node is ready only while it hears from another rack, and a laptop in trouble dials its load
balancer again until it lands on a different node. Either alone would free the laptops of a node
that is cut off, and the second does it in a quarter of a second.

## The problem

Three nodes ran behind the shipped HAProxy configuration, and one was cut off from the other two.
Ten of 30 Java laptops had saved nothing after 30 s, and one of six browsers after 60 s, although
two healthy homes were there throughout. `/ready` said 200, and `status` ended with "All 256 shards
have three copies", which is the line that operators wait for before they restart the next rack. No
test had a balancer in it.

There were five causes.

| Cause | Change |
| --- | --- |
| `/ready` meant only that the disk had been read. | It also needs a message from another rack in the last 2 s. |
| A Java laptop never dialled the URL that it was connected to, so behind one address it had nowhere to go. | A URL that is no node's own gets every second dial, as in the browser. |
| `leastconn` sent a laptop that had left back to the same node, which now had the fewest connections. | `roundrobin`; and both clients hang up on a dial that leads to the node that they are leaving. |
| `status` counted a copy if its node said that it was in sync. | It counts the largest group of a shard's homes that all reach each other. |
| `put` connects anew for each read, and began each time with the first server. That took 17 s. | A laptop does not start with a server that failed it in the last 30 s. |

In the `balancer-cut` round on three nodes, all nine laptops behind the balancer had saved 0.24 s
after the cut, and `/ready` said 503 after 2.0 s (one run, on a busy machine). On the old code the
round fails in five ways.

## What `/ready` should depend on

A balancer may hang up on all the clients of a node that is not ready. If load could make a node say
503, its laptops would overload the next one. These options were compared by reasoning.

| Option | Verdict |
| --- | --- |
| Ask the core thread, as before | The question waits in the core's queue, and is refused when that is full. |
| Use the 600 ms after which a peer stops counting towards a quorum | That counts only heartbeats, which queue behind edits on a busy connection. |
| Require two homes for every shard | A node with one dead neighbour and one slow one would turn away all stories for the sake of a few. |
| **Any message from another rack in 2 s, counted in the core thread's own timer ticks** | Chosen. Load cannot trip it: a busy peer sends more messages, and a starved core thread counts time more slowly. That thread publishes the result ten times a second, and the request is answered without a thread or a limit. |

A core thread that runs no timer for 15 s is taken to be stuck, and is not ready.

With no node ready, the balancer falls back to any node that runs, so that people can still load the
editor and write offline, and an admin can see `/cluster`.

## The page's HTTP requests

Typing outlived the node that served the page, but sign-offs, the desk and search went only to the
page's origin.

- *Send them through the WebSocket.* It already fails over, but every route would exist twice. Not
  built.
- *Ask other nodes over HTTP.* Chosen. Every request is safe to repeat, so the page asks the next
  node when one fails, and also when one has been silent for 1.5 s. It needs CORS, which gives
  another site nothing, since the API has no cookies.

## A wrong guess

A laptop takes a URL that is no node's own for a balancer. Giving it every second dial broke a
laptop whose only configured server had been retired. That URL is no node's own either, so it was
dialled twice before the remembered members were. The first dial now counts as the balancer's turn.

## Why the balancer no longer hangs up

`bench failover --balancer` put 1,260 laptops behind one HAProxy 2.6 on four cores, with TLS on both
sides and nine nodes. A burst of handshakes kept the balancer so busy that its own checks timed out.
It then closed the connections of healthy nodes, which made the burst larger. Each row is one run.

| Checks of `/ready` | Closes connections | Result |
| --- | --- | --- |
| Every 500 ms, three failures | Yes | After a rack was paused, the keys were still not all saved a minute later |
| Every 200 ms, two failures (cd66fced) | Yes | Every node was marked down with no fault at all, while the laptops arrived |
| **Every 200 ms, two failures** | **No** | It recovered in every run. A paused rack cost the hot story 981 ms, and any story 1,927 ms |

Our first guess, the second row, was that quicker checks would be enough. The target of 1 s is still
missed. A draft of the laptop with a standby connection did worse behind this balancer: 2,827 ms for a
paused rack and 7,844 ms for one cut off, and in two runs of three keys waited over 3 s between
the faults. Checks still timed out on healthy nodes, so we think that the time goes on the balancer's handshakes,
two for each dial. A larger balancer, or one that passes TLS through, was not tried. The runs are in
[trials/results/ask-sooner](../../trials/results/ask-sooner).
