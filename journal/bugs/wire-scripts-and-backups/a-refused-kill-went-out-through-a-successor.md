# A kill that got 422 went out through an archived story's successor (open during an upgrade)

**How it showed.** By reading, and then on three real nodes. An editor's kill was sent to an archived story, and got 422 for
its revision. After a hold, the very same body was sent to the successor, and went out.

**Cause.** The two stories share their sign-offs, but the [attempts at a request](a-refused-retry-went-out.md) were kept
under the id in the URL. So neither attempt saw the other.

**Fix.** They are kept under the first story of the line, as the sign-offs are.

**Test.** `ArchiveTest.aKillThatWasRefusedUnderOneIdOfAStoryDoesNotGoOutUnderTheOther`.

**Second fix.** The attempts that an earlier build had kept under a successor's id were then no longer read. A tester of the fix sent a
kill to a successor, got 422, upgraded three nodes, and sent it again. It went out. A request that has attempts under the id in its URL now
goes on with those (`RacedAttemptsTest.aRefusalThatAnEarlierBuildKeptUnderASuccessorsIdStands`).

**Cost.** A body that was refused because it was sent to the wrong one of the two stays refused at the right one, and needs a
new `signedAt`. A sign-off that is sent to a successor takes one more read, and needs that story's homes, as it did before both fixes.

**Still open.** While nodes of both builds run, one of the earlier build does not see the attempts that a later one keeps for a successor.
The first fix caused that. On three nodes, a kill got 422 from the upgraded one, and after a hold the same body got 200 from another.
In the other order, and between nodes of one build, it got 422 again. `MixedBuildAttemptsTest.soDoesTheLaterBuildsOnAnEarlierNode` is
expected to fail. The fix was kept, since this ends with the upgrade. A later node could write its attempts under both ids, which was not tried.
