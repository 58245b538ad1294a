# An unrelated desk was sent a story that was open, or had unsaved edits

**How it showed.** After a rehearsal, the user opened a story of the same id at the real desk, and her
words from the rehearsal were saved in it. The story then counted as the real desk's, so a restore of
the rehearsal's got the words late and out of place.

**Cause.** A laptop had one copy for each story id, and subscribed it wherever the token was good.

**Fix.** A copy belongs to one desk, from its first step, and is subscribed at no other. Opening the
story at another desk makes a second copy, named `STORY~DESK`. The first stays as it is, unsaved edits
too, and is sent when its desk is reached again. A copy that is open when the desk changes is refused
with a reason until it is opened again. A laptop remembers each cluster's desk, so when it starts offline
it shows the copies for its token.

**Test.** `restored-cluster.test.ts`, the three about "another desk" that open a story,
`RecoveryTest.aStoryWithUnsavedEditsIsKeptFromAnotherDeskWhichHasItsOwnCopy` and
`RecoveryTest.aLaptopThatStartsOfflineShowsTheCopyOfItsTokensDesk`. `refused-edits.test.ts` has the page's notice.

**Cost.** A Java laptop has an empty file for each story that it has read, and each cluster. A browser
reads storage twice for a story that it lacks. A cluster that replaces a desk without a backup gets
nothing from laptops, unless it is given the old `desk.id`. Speed was not measured.
