# An item that was killed as its embargo ended reached only some customers

**How it showed.** A node had found that nothing stopped an item, and was about to mark it "out". A
kill was saved, and a second customer polled. The first customer got the item, and the second never
did. If that node died instead, nobody got it, and the editor still read "Not withdrawn in time".

**Cause.** [Two marks](bug-item-that-went-out-called-withdrawn.md) left a state that nobody could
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
