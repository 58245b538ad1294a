# A reporter's changes of the embargo filled a story

An independent tester found it on real nodes. After 33,000 of them, an editor's first key was refused for good.

## The cause

The node notes each change under a new author of its own, and nobody's share counted those.

## The fix

Before it writes a note, the node judges it by the reporter's share of authors. One author for all of a subscription's notes would only have moved the attack to many subscriptions.

## The test

`UserShareLimitsTest.theNotesOnAReportersEmbargoes…`.
