# One small style sheet ended a node, and one selector held a thread for minutes

**Found by** the independent tester of this round's fix of imports.

**How it showed.** An import of 59 kB, with 32 rules such as `#z:is(x~*,x~*,…)` and 14,500 paragraphs, ended a node with OutOfMemoryError. Two imports with one long chain of `~` held both threads for small imports for over 40 s. A plain `h2 ~ p` over 20,000 paragraphs got 413.

**Cause.** The fix that applied style sheets used jsoup's selectors, and measured the cost only between matches. One match can take any time, and jsoup remembers each sibling that it has tried.

**Fix.** The import matches selectors itself, and counts each step. A small import may take 3 s, where it had 10. A search among siblings goes on from the last one.

**Test.** `HtmlReaderTest.oneMatchOfOneSelectorIsCountedWhileItGoesOn` and `aLongSheetAndARuleForManySiblingsAreRead`.

**Cost.** About 400 lines that a library had done. The rule that we had missed: a cost is bounded only if every loop of the input's length passes a check, those in libraries too.
