# A story that had been fetched was not on the laptop

An independent tester found it on real nodes. The list said "Copy from 10:05 PM", and offline the story was blank. The user had left the page just after the fetch.

## The cause

The time was noted when the story became live, and the edits were written later.

## The fix

The time is taken first, and noted only once `Story.store` has made all that was there durable. An open story's page does the same.
That also ends the limit of promise 35, that a crash could leave a copy older than it said. Keeping the time in the log's header would have needed a new format.

## The test

`keep-offline.test.ts`, "a copy is stored before the list says that there is one".
