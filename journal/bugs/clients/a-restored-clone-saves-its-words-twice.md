# A restored clone saved its words twice

An independent tester found it on real nodes. A laptop that was cloned with its memory makes its unsaved words again, under a new author.
If its folder was then restored to before that, it did so a second time, and the story had them twice.

## The cause

The new author was drawn at random, and nothing in the story said which withdrawn steps it stood for.

## The fix

Both clients [copy the withdrawn steps one for one](../../decisions/copied-steps.md), under an author that follows from the first of them. The second copies are then repeats of the first.

## What was left

A laptop still typed its words afresh, and so could double them, if it got the first copies before it heard of the fork. It did the same if a copy would reorder its text, or change a field's winner or the story's state.
And two copies differed if only one of the two laptops had a colleague's edit at the very place where they join the author's saved words. [One rule](../../decisions/a-step-is-remade-once.md) closed all three.

## The tests

`RestoredCloneTest`, `ClonedLaptopTest.soAreAClonesWords…` and `aRestoredClonesWords…`, `remade-once.test.ts`, and "a restored clone's words" in `cloned-laptop.test.ts`.
