# An accepted suggestion met a change and opened no card

**How it showed.** One person suggested "innocent" while another added "not". Accepting gave "is not innocent", with no card.

**Found by.** An independent tester, using the page in Chromium against three real nodes.

**Cause.** An acceptance was judged by what the accepter had seen.

**Fix.** A suggestion records what its writer had seen, and the review judges its acceptance by that.

**Test.** `exact-suggestions.test.ts`.
