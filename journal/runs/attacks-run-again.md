# The security review's attacks, run again

All 21 attacks of the first security review failed to harm commit f1555088. Each ran once, on three nodes of its
own, on a crowded machine (load 47 to 113 on 32 cores).

- One still gives a customer a `reader` token, which may read any story. With a `wire` token it got no
  embargoed word.
- Two stop early, so they show less. The forged hand-back ends because the reader is not taken for a
  witness. The sign-off with hidden characters ends because one click sends nothing.

## Fixes that nobody had tried to break

| Fix | What was tried | Result |
| --- | --- | --- |
| A PUT that comes in small chunks, or finds no room | 1,397 connections: chunks from 1 byte, bodies cut short or reset, and two PUTs in a row. 240 found no room. | Held. No part of a body was saved, and every 200 gave the exact text. |
| A damaged story is copied again without a read quorum | 2,675 simulated scenes in which the damaged home was one of two that had saved an edit, with crashes, one-way cuts and 295 moves | Held. No old text, lost word or stall. |
| A backup takes only saved edits from disks | A home that loses the story after it was chosen | [Broke](../bugs/wire-scripts-and-backups/an-emptied-disk-was-read-as-a-copy.md), and is fixed. |

The fixes for crossed sign-offs, guests' quotas and the order of waiting for memory were only read.
