# A take's correction sent sentences that had never gone out

**Found by** an independent tester of 0.4.0.

**How it showed.** A reporter added an unchecked sentence to take 1's paragraph. Correct chose that too, and asked nothing.

**Cause.** An excerpt ran to the ends of its line, and "more than went out" was measured against that range.

**Fix.** Whole sentences beyond an end must be confirmed, and another choice leaves them out. We first preselected that choice, and found the ends by any stop. A second tester corrected "Smith" to "Mrs. Smith", and it went without "Mrs.". So the longer is preselected, and the review's rule finds the ends. If the end itself was deleted, what stands there may be its replacement and stays. An excerpt with more sentences than went out must be confirmed too. We first counted only those beyond its ends, but a replacement is placed inside the deleted end, and so is all that is typed after it.

**Tests.** The first three in `as-shown.test.ts`.
