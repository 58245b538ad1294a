# `upToDate` gave old text

An independent tester found it on real nodes. If another part of a program had the story open, `open` and `upToDate` after a PUT gave the old text in over half of 200 tries.

## The cause

All opens of a story share one subscription, and `upToDate` asked only whether that was live. An edit could still be on its way.

## The fix

Each `open` notes the subscription that it found, and only a later one counts. That is begun when somebody asks `upToDate`, and only after the present one has caught up.
Beginning it at each `open` would let frequent opens keep a long download from ever ending. The cost is one round trip, during which other opens are not `live`.

## The test

`copies.test.ts`, "`upToDate` waits for what was saved before this open", with the line silenced.
