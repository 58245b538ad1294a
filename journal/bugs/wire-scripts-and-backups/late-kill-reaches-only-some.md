# An item that was killed as its embargo ended reached only some customers

**How it showed.** A node had found that nothing stopped an item, and was about to mark it "out". A
kill was saved, and a second customer polled. The first customer got the item, and the second never
did. If that node died instead, nobody got it, and the editor still read "Not withdrawn in time".

**Cause.** [Two marks](item-that-went-out-called-withdrawn.md) left a state that nobody could
settle: stopped, "due", and not "out". A poll could not tell whether "out" was on its way.

**Fix.** The nodes agree on the outcome by rounds of votes among the story's sign-offs (`Ballot`), as
puts agree on a plan. A poll that finds the item due proposes "out". Whoever finds it stopped proposes
"withdrawn". Anybody who finds a vote unfinished finishes it. No poll passes an item, and no editor is
told of it, before the choice. So `withdrawn` means no customer, and `tooLate` means all.

We did not file the item in the feed again, as was first suggested. That would leave the editor's
answer open.

**Test.** `LateKillTest`. `CrossedSignOffsTest` no longer excuses a sign-off in `tooLate`.
`BallotTest` races six nodes that may die, with reads that are not atomic. It fails if a voter reads only once.

**Cost.** Withdrawing a sign-off takes two more writes and four more reads, once. Listing one that had
an embargo takes one more read each time. A story's list may have to write. Not measured.

## Open: a kill that is sent in time, and saved too late

Promise 19 says that an item which is killed while under embargo is never listed.

**What holds.** A kill that is *answered* before the embargo ends always holds. Its node answers only when the ballot
has chosen, and nobody proposes "out" before the end by their own clock. If a clock is ahead, the embargo has ended
there, as the promise's limits say. A kill that is saved, but whose node dies before it votes, holds against every
request that begins later (`aKillThatWasSavedUnderEmbargoHolds…`).

**What does not.** A kill that has only been sent, or has only reached a node. The window is the time that it takes to
be saved, which is normally three writes and a few reads. [One of those writes](a-refused-retry-went-out.md) is the
price of making refusals certain.

**Why that has no fix.** Take two runs. In both, node A is cut off just before the embargo ends, and a customer then polls
node B. In the first, an editor's kill reached A just before the cut. In the second there is no kill. B has heard the same
in both, so it gives the same answer. In the second it must list the item, since the feed has to work with a rack gone.
So it lists it in the first. Waiting some time after each embargo would only move the window, since A may be held up for
longer, and would make every embargoed item late.

**Test.** `LateKillTest.anItemThatIsKilledUnderEmbargoIsNeverListed` states the promise, and is expected to fail.
