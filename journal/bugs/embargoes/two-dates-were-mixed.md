# Two people in the embargo field got a date that neither had typed

An independent tester found it on real nodes. One was typing 2 May 09:00 when a colleague's 1 May 18:00 came. The story got 1 May 09:00.

## The cause

The field showed each new value at once, under the caret.

## The fix

While somebody is entering a date, a colleague's is shown below it, as in the other fields.

## The test

`sign-off.test.ts`, "a colleague's embargo does not mix".
