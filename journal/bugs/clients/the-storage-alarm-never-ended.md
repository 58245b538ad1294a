# The storage alarm never ended

An independent tester found it on real nodes. After one failed write of a story that was fetched ahead, the tab said "Not saved" for good.

## The cause

A story's failure is cleared by its next write, and a story that has left memory makes none.

## The fix

Its failure leaves with it, unless it had edits of the user that were not stored.

## The test

`copies.test.ts`, "a closed story's failure to store".
