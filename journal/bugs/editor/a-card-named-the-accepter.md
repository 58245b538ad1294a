# A card named a suggestion's accepter as its writer

**Found by** an independent tester, in Chromium against three real nodes.

**How it showed.** An accepted suggestion met an offline edit, and the card said that the accepter had typed it.

**Cause.** The review took an acceptance for the accepter's own edit.

**Fix.** Cards name the writer.

**Test.** `exact-suggestions.test.ts`, "a card names an accepted suggestion's writer".
