# A silent connection hid a correction from a sign-off

**How it showed.** Ben corrected "guilty" to "innocent", and it was saved. Ana's sockets had just fallen silent, and her requests still worked. She signed off "guilty", with no warning. The manual listed that as a limit.

**Cause.** The dialog trusted `story.live`, which stays true for the few seconds that a page needs to notice silence.

**Fix.** The page subscribes to the story again before it shows the words, and again before it sends them. A new subscription goes live only after a read quorum, so the page then has all that was saved before the press.
If that takes over 3 s, nothing is sent. If it brings the first change since the dialog opened, the editor is told, and must press again.

Reading `/proof` and waiting for its version was the first plan. That downloads the whole text twice, takes one of a node's four places for proofs, and needs a reader of versions in the page. The npm client's `upToDate` already had the subscription's way.
Comparing only at the send would not do: in a busy story the desk is always ahead of the words shown.

**Cost.** Two more catch-ups for each sign-off, each about one round trip. It was not timed.

**Test.** `silent-sign-off.test.ts`. All three failed before.
