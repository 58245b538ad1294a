# A restored clone saved its words twice

An independent tester found it on real nodes. A laptop that was cloned with its memory makes its unsaved words again, under a new author.
If its folder was then restored to before that, it did so a second time, and the story had them twice.

## The cause

The new author was drawn at random, and nothing in the story said which withdrawn steps it stood for.

## The fix

Both clients [copy the withdrawn steps one for one](../../decisions/copied-steps.md), under an author that follows from the first of them. The second copies are then repeats of the first.

## What is left

A laptop still types its words afresh, and so can double them, if it has got the first copies before it hears of the fork. That takes a dispute which neither clone won.
It does the same if a copy would reorder its text, or change a field's winner or the story's state.
And two copies differ if only one of the two laptops had a colleague's edit at the very place where they join the author's saved words.

## The tests

`ClonedLaptopTest.soAreAClonesWords…`, which was expected to fail, and "a restored clone's words" in `cloned-laptop.test.ts`. Both also type after the backup, and among the words after the restore.
`ClonedLaptopTest.soAreTheyIfTheRestoredLaptopGetsTheirCopies…` is expected to fail.
