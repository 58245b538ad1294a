# Three faults of the first page

**Found by** an independent tester of 0.4.0.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| "Sent back to you" stayed after the story was released or killed. | A sign-off ended only hand-ins, and there was none. | It also ends a sending back. | `desk.test.ts`, "leaves its writer's list" |
| On a phone, an embargo covered the date, and a button covered the first letters of Arabic. | The tags could not wrap, and the button lies over the line's right end. | They wrap, and such a row has the button below its words. | `desk.test.ts`, "on a phone" |
| After a sign-out, the browser still had the id of the last story that was begun. | It was not among the things that a sign-out forgets. | It is forgotten. | `sign-out.test.ts`, "no trace" |

The tester also expected "Assigned to you" to go. We left that, since the list's published filter is every story that is assigned to the caller, and a live story is released long before it is done.
