# An abandoned clearing landed after its sender had kept the embargo

An independent tester found it on real nodes. An editor's clearing got no answer. She set the same embargo again, and got 200. Then the clearing arrived.

## The cause

A PATCH that changed nothing left the tag good.

## The fix

An editor's tagged PATCH that names an embargo in force sets it again. One with no tag does not, or a robot that repeats its fields would use up its share of the story.

## The test

`sign-off.test.ts`, "setting the same embargo again with its tag".
