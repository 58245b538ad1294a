# An undo saved a mistyped embargo

An independent tester found it on real nodes. It was in no release. Ctrl+Z on a wrong month deleted the body's last words, and stored the wrong month.

## The cause

A date that was not yet entered was no step. So the undo took the body's, and moved the focus there, which entered the date.

## The fix

What has not been entered is the latest step, and undoing it shows the stored date.

## The test

`sign-off.test.ts`, "an undo drops a mistyped embargo".
