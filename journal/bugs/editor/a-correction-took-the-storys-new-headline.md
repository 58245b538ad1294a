# A correction took the story's new headline, and takes went out as flashes

**Found by** an independent tester of 0.4.0.

**How it showed.** A take went out under "Polls open". The story became "Smith wins", and so did that take's correction. After a flash, every new take was a flash too.

**Cause.** A sign-off has the story's fields as they are now. Only Update asked about the urgency, and nothing asked about the headline.

**Fix.** A take's title is filled in with the headline that it had, if the story's differs. At first that asked nothing, and a second tester's correction of the toll went out under the wrong toll's headline. So keeping it must be confirmed too. Any change to an item's headline or urgency is named and needs a confirmation, as does a new item at urgency 1 after a flash.

**Tests.** "a take keeps its headline", "a correction that changes the headline" and "a take after a flash", in `repeats-and-changes.test.ts`.
