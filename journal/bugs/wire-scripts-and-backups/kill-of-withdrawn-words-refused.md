# A kill was refused because it followed withdrawn words

**How it showed.** In `CrossedSignOffsTest`. An update ended an embargo, a colleague's hold crossed
it, and a kill that followed the update got 422. So did a script's kill of a withdrawn release, from
five minutes after its embargo.

**Cause.** A kill repeats the headline of what it follows, and was refused so as not to reveal one
that had never gone out.

**Fix.** It is taken, without the headline and the slug. They are also left out while any earlier
sign-off in its line is under embargo, so that two attempts agree while a withdrawal can still come.

**Test.** `FeedTest.aKillOfWordsThatNeverWentOutIsTakenAndRevealsNothing`.

**Cost.** If an update ended the embargo early, a hold or a kill has no headline until five minutes
after the first embargo. A withdrawal that is saved after that, and between two attempts at one
kill, could make two kills.
