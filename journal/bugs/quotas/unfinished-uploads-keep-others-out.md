# Uploads that never end keep later ones out

**Open.** The second reader of a changed test found it. It has not been staged on real processes.

## The cause

A full node used to take room from the user who had most, which [starved a crowd](large-edits-starved-each-other.md).
It now gives up an upload that has been silent for 5 s, or else the newest. One user may hold 48 MB, and a node with a heap of
512 MB has 64. So two users who keep sending can have every later large edit refused, against promise 17. A part that adds
nothing counts as sending. Nothing is lost, since the refusal is for a retry.

## The test

`HoardedUploadsTest` is the scene that `PartialUploadsTest` had before the change, and is expected to fail.
