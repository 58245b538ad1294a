# Large edits on slow lines starved

We had listed it after [the last cure](large-edits-starved-each-other.md), with no test. In a test, forty pastes that each take 17 minutes to send were not saved in five hours.
An upload that never ended could also delay another by two minutes.

## The cause

One timer had two jobs. An upload lost its place after two minutes, which was too late for one that never ends and too soon for a slow one.

## The fix

[The user who has had most room for longest gives way](../../decisions/whose-upload-gives-way.md).

## The test

`PartialUploadsTest.soDoTheyOnSlowLines`, `aSlowUploadEndsThough…` and `aPlaceInTheQueueIsNotKept…`, which now waits 3 s.
