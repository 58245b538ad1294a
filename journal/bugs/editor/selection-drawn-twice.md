# A colleague's selection was drawn twice

**How it showed.** The browser test "I see who is here" failed once: the page had two carets and two
selections for Ben, who had one window.

**Cause.** A window that moves to another node is reported by both nodes for a while, and the page
drew both. We infer that this happened in the failed run; it did not come again.

**Fix.** Of the presences that name one author, only the latest counts.

**Test.** `web/test/laptop/presence.test.ts`.

**Cost.** Speed was not measured. No format changed.
