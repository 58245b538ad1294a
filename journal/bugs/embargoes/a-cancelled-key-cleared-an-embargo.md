# A key that was taken back cleared a colleague's embargo

An independent tester found it, before any release. An editor who was offline typed a digit in the empty field, and deleted it.

## The cause

The page took back its marker for half of a date by writing the old value again.

## The fix

A second marker takes back the first, and says nothing of the embargo.

## The test

`sign-off.test.ts`, "a digit that is typed and deleted offline".
