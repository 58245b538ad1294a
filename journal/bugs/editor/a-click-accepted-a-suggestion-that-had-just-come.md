# A click accepted a suggestion that had only just come

**How it showed.** A new thread took the place under the pointer 0.1 s before the click.

**Found by.** An independent tester, using the page in Chromium against three real nodes.

**Cause.** Only cards had a reading delay.

**Fix.** Suggestions have the same one.

**Test.** `exact-suggestions.test.ts`.
