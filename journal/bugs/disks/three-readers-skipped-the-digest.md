# Three readers of a disk skipped the story's digest

**Found by** the author of the check at each load, who listed it as left open. `inspect`, `?copy=local` and the search index showed the words of a copy that was damaged but still decoded.

## The cause

They read a story's entries without loading it, and only loading compared the digest.

## The fix

All three read through `DigestCheck`, which adds up the entries as they pass. `?copy=local` answers 503, and `inspect` exits with 1. The indexer treats the story as one that does not decode: it reports it to the node, and builds its index again.
`inspect` has no configuration, so the data folder now keeps the digests' key. A folder that only an earlier release has used has none, and is printed unchecked.

It costs each such read one more pass over the edits, which we did not time.
Three more were [checked later](lists-and-archive-skipped-the-digest.md): a list's copies of sign-offs and of access records, and the pages by which `archive` reads a story.

## The test

`RangeCopyTest.norToAnAdmin…` and `StalledIndexerTest.damageThatStillDecodes…`.
