# An unfinished word held back a backlog anywhere in the story

**Found by** an independent tester.

**How it showed.** With a composition open in the first line, a backlog and a correction 9,000 characters below showed after 14.8 s.

**Cause.** A finished bulk merge asked the guards about the whole text, since its changes were found only while it was being taken.

**Fix.** `MergedReplica` finds the changes first, and the guards are asked about those. While one is in the way, only that one is asked about again, since finding them all reads the whole story.
A backlog that does touch the word still waits whole, and the page then says "Catching up".

**Test.** `backlog.test.ts`: "a bulk merge far from an unfinished word…".
