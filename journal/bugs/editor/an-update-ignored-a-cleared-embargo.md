# An update ignored a cleared embargo

**Found by** an independent tester of 0.4.0.

**How it showed.** A preview was out, and the result was added under an embargo. A colleague cleared that, Update asked nothing, and the result went out a day early.
The tester also saw that an update skipped the question about held words while their release waited for an embargo, and that bringing one's own embargo forward was never asked about.

**Cause.** The dialog assumed that an embargo protects nothing once an item is out.

**Fix.** It asks unless the embargo was lifted before the words that clients have. A second time counts as retyping only within a minute. The question about held words goes by what clients last had, whichever button was pressed.

**Tests.** The two about an update in `as-shown.test.ts`. The minute has none.
