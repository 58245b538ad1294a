# The npm client kept a denied story

An independent tester found it on real nodes. In a browser it was told that a story was denied, and gave its text again at the next start.

## The cause

Only the page acted on the order to erase.

## The fix

`LocalStory` erases the copy, so every client does. It keeps one that has unsent edits, and the node gives no such order while the list is a restore's stand-in.

## The test

`copies.test.ts`, "a program's copy is erased".
