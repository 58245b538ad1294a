# A kill that got 422 went out through an archived story's successor (fixed)

**How it showed.** By reading, and then on three real nodes. An editor's kill was sent to an archived story, and got 422 for
its revision. After a hold, the very same body was sent to the successor, and went out.

**Cause.** The two stories share their sign-offs, but the [attempts at a request](bug-a-refused-retry-went-out.md) were kept
under the id in the URL. So neither attempt saw the other.

**Fix.** They are kept under the first story of the line, as the sign-offs are.

**Test.** `ArchiveTest.aKillThatWasRefusedUnderOneIdOfAStoryDoesNotGoOutUnderTheOther`.

**Cost.** A body that was refused because it was sent to the wrong one of the two stays refused at the right one, and needs a
new `signedAt`. Attempts that an earlier build kept under a successor's id are not read, so a request to a successor that is
repeated across the upgrade is judged afresh, unless it has gone out.
