# One protocol, for laptops and for nodes

Laptops, guests and homes all speak one small binary protocol, in which the caller subscribes to a
story with its version, is streamed the saved edits that it lacks, and offers its unsaved ones. It
runs over WebSocket for laptops and plain TCP between nodes, with our own heartbeats, and any
message may safely be sent again on a new connection.

[docs/protocol.md](../../docs/integrate/protocol.md) is the specification.

## The problem

A keystroke should cost at most 40 bytes on a train's line, which drops every minute. A browser has
to speak the protocol, and so does the simulator, which has no sockets. A laptop must be able to
move to another node at any moment and lose nothing. And after a silent partition, data must flow
again well within five seconds.

## The transport

This was measured in the trials before the design (commit 6b33ef3, `trials/earlier`),
mostly once each, on a shared machine.

| Transport between nodes | Seconds until data flows, after a cut of 30 s | After a cut of 120 s |
| --- | --: | --: |
| Pekko's Artery over TCP, tuned | 25 | 94 |
| The same, with `TCP_USER_TIMEOUT` forced on its sockets | 0.5 | 0.5 |
| Pekko over Aeron (UDP), which has no TLS | 1.0 | 0.3 |
| **Netty, with heartbeats and redialling of our own** | 0.4 | 0.8 |

The delay is TCP's: it doubles its retransmission timer during a cut, so a connection stays dead
long after the network is back. Ratis, over gRPC, also took over 20 s until we added a watchdog. The
cure is to give up a silent connection and dial again, so we wanted a transport in which we own the
connections. Nodes ping each other every 200 ms and redial after 2 s of silence.

For laptops, WebSocket is the two-way stream that browsers and load balancers all support. We tried
no other.

## The messages

These choices were reasoned, and the losers were not built.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| How many protocols? | One. A guest is to a home what a laptop is to a node, so live typing, catching up, repair and moves share one code path. | A client API and a separate replication protocol, each with its own catching up. |
| How does a caller resume? | It sends its version vector, which means the same on every node. | A session or a log offset, which dies with the node that gave it out. |
| What is an acknowledgement? | A count of an author's saved steps. A later one covers a lost one, and a resent edit is a harmless duplicate. | A reply to each request, with ids that must be remembered across failovers. |
| The encoding? | One byte for the kind, then varints. Edits keep [their own encoding](edits-and-bursts.md), the same on disk and on the wire. | JSON, whose field names alone would use up the 40 bytes. Protocol Buffers would save writing two codecs, but would only wrap the edits, which are most of the work. |
| Who dials? | Every node dials every other, so a connection has one caller. | One connection for each pair, which needs a rule for simultaneous dials. |
| What happens when a receiver is full? | A window on offers, a retryable refusal, and for a slow reader an order to subscribe again. | Queues that grow. |

## What it costs

On `bench train` (300 ms, 1 Mbit/s, 2% loss) a keystroke cost 32.7 bytes of payload, 10.7 up and 22
down, against the target of 40.

Two hand-written codecs must agree, so Java and TypeScript read the same golden files ([the
browser's replica](twin.md#how-the-two-languages-are-held-together)). The full mesh takes 3% of a
core on each of 30 idle nodes. At 300 nodes it would be 600 connections and 3,000 messages a second
for each, and would have to go.

## What went wrong

- **A count was too weak an acknowledgement.** A cloned laptop was told that its "exempt" was saved
  when the cluster had "guilty" under the same ids. A node now acknowledges only steps that it has
  compared: see [cloned laptops](cloned-laptops.md).
- **Hearing a node does not mean that it hears you.** After a cut TCP can resume in one direction
  only, and a laptop stayed unsaved for half a minute. An unanswered ping is now reason enough to
  redial.
- **Laptops learned the members only when they connected**, and were stranded once all of those had
  been replaced. Nodes now send the list when it changes.
- **A version could outgrow a message.** Above 1 MB it did not fit in an Open, so the story could
  never be opened again. A laptop may now send [part of its
  version](story-shares.md#a-part-of-a-version).
- **We counted bytes, and the cost was packets.** See [fan-out](fan-out.md).
