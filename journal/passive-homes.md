# Passive homes

A home where nobody has a story open only checks, logs and votes for its edits. It subscribes to no
other home, is told once a second what was saved, and follows the others again as soon as anything
is out of the ordinary.

## The problem

With three fsynced copies we held about as many laptops for each busy core as Hocuspocus does with
one, and the target is twice. A profile of a saturated node was flat, and about half of its core
thread went on the other homes' messages.

Most stories have all their laptops on one home ([steering](steering.md)). Yet all three homes
subscribed to each other, so one key was 14 messages between nodes: 2 forwards, 6 votes, and 6
streamed copies of an edit that every receiver had. Only the forwards and two of the votes had
anybody waiting for them. The rest were already deferred to share packets, but each was still
encoded, decoded and looked up in a story that was not in the processor's cache.

## Options

1. **Keep the subscriptions, and mute them** while `Pace` says that nobody waits. Reasoned only. A
   stream must have no gaps, so a muted one needs a buffer or a second kind of catching up.
2. **Keep only the log, and build the replica on demand.** Reasoned only. The home could not check
   that what an edit needs is saved (R6) or is a character (R3), and its vote would mean less.
3. **Do not subscribe at all.** A story could already be in memory without following its homes, when
   only other homes had it open. So this needs no new state in the protocol, and one new message.

We chose 3. The home that forwards sends `TellSaved` each second, with a count and a checksum for
each author. It also sends one ahead of any edit that is not a plain continuation, or the passive
home would have to hold that edit (R6).

## Why the rules still hold

- **R5.** The votes are the same. A notice saves steps only if their checksum matches, so it does
  what the same steps in the sender's stream would have done. That is the model's step "is streamed
  what a peer has saved", which may come at any time or never. So the model is unchanged.
- **R6.** A passive home admits edits by the same code.
- **R10.** Its reports list the steps that it has not heard to be saved, and a read waits for those.
  The probe wakes the home, as it always woke one that had loaded unsaved steps from its log.
- **Five seconds.** Nothing relies on a notice. A home wakes if an edit is held or disputed, if a
  notice names steps that it lacks, if the sender's subscription ends, or if steps stay unsaved for
  2 s. Anti-entropy finds an edit that reached only one home within a second, and its probe wakes
  that home.

The price is paid after a failure. The first open on a passive home finds up to a second of typing
that it does not know to be saved, and waits for one round of pledges.

The simulator needed no new fault: its laptops often share a home, and `SimulationTest` now fails if
no passive home ever wakes. It found one older slip, in seed 2025. When half of a delete was saved,
the other half was no longer filed as a delete.
