# Laptops' sockets have threads of their own, and a turn crosses to them once

On a node with two cores or more, no client's socket is on the core's thread, and all that a turn sends crosses to an I/O thread in one set of arrays.
A crowd has no groups: every reader is still checked for every batch, because that costs far less than its packet does and leaves nothing to forget.

## The problem

A profile of one of three nodes under four small desks (`bench election --desks 4 --scale 0.3 --characters 50000`, 5,077 keys a second, on six cores of a busy machine)
had the core thread at 0.43 of a core and the I/O thread at 0.25.

| Part | Thread | Share of that thread, % |
| --- | --- | --: |
| `send`, in the kernel | I/O | 47 |
| Encrypting | I/O | 17 |
| The rest of a write: lists, lambdas, framing | I/O | 11 |
| Reading, with TLS | I/O | 18 |
| Of that, Netty's WebSocket decoder and what follows | I/O | 3 |
| `FanOut.send`, with every reader's checks | core | 7 |
| Flushing each connection, the peers' included | core | 5 |

So two thirds of the I/O thread is the packet itself. **The roofline for a crowd is its packets**, and the gains are in sending fewer.
The port had two other faults. Its first 128 connections were on the core, and so were all beyond an even share, which was half on two cores.
And with 20,000 files, a third went to connections that had not signed in, so six nodes admitted 76,000 of ten desks' 84,000.

## What was built

- **No socket on the core**, unless there is only one. That deletes the rules that spared a starting core and kept strangers off it.
  A key on an idle node now crosses a thread twice more.
- **`SocketHandoff`.** A message takes three slots in the turn's arrays. Before, it took a list, its array and a lambda on the core, and for a crowd another lambda on the I/O thread.
- **`FrameReader`** replaces Netty's decoder and our subclass that kept it from holding buffers. A message costs its array and one small object.
  Netty's codec is the oracle in `FrameReaderTest`, on damaged streams too.
- **A typist's own keys wait for her next acknowledgement**, for at most 250 ms. She needs them only for their receipts and her table of authors.
  On a busy node they followed `Saved` in a packet of their own, which was one of the three packets that a key cost.
- **Limits.** A fifth of the files go to connections that have not signed in, and a node takes up to 49,152 laptops, or one for each 32 kB of heap.

## What it gained

One I/O thread served 500 plain sockets, with a stand-in for the core's decisions. These are for each message, in three runs of 150,000 on a busy machine.

| | Core, µs | Core, bytes allocated | I/O thread, µs | I/O thread, bytes allocated |
| --- | --: | --: | --: | --: |
| A write to a crowd, before | 0.47 to 0.50 | 85 | 9.9 to 10.3 | 17 |
| After | 0.41 to 0.44 | 17 | 9.7 to 10.5 | 1 |
| A read of 40 bytes, before | 1.6 | 170 | 10.9 to 11.8 | 197 to 200 |
| After | 1.3 to 1.6 | 155 | 10.0 to 13.6 | 99 to 114 |

So a write makes a sixth of the garbage, and a read 70%. **The processor time did not clearly change**, since it is the kernel's. What a read still allocates on the core
is its place in the `FairQueue`. The typist's own keys were not counted alone: the one packet in three is from a profile of `capacity` before nodes had a beat.

## What was not built

- **Groups.** A prototype gave each I/O thread a fixed array of a crowd's sockets, and skipped the core's work for each reader. It checked tokens and queues on one batch in 24, which is unsafe.
  A safe one must take a reader out on expiry, revocation, a change of access, a full queue and a change of the offer gap: five rules, each easy to miss.
  The most that it could save is `FanOut.send`, 7% of the core thread, and the [50 ms period](crowd-nodes.md) shrinks that.
- **Reading TLS records past Netty's handler**, as `DirectWriter` does for writes. The handler's own part is about 1.5% of the I/O thread.
  We had guessed that reads were as wasteful as writes had been, and were wrong.
