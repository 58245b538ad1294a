# A paste with a link joined two lines' figures

A paste now keeps the clipboard's plain text exactly. The links' addresses are only inserted into it.

**Found by** a tester of the clients, with real copies and pastes in Chromium and Firefox. A page had "Dead: 12" above "5 injured", and
a link. The story got "Dead: 125 injured". A table lost its empty cells, so figures moved to other columns.

**Cause.** If the clipboard's HTML had a link, the editor threw the plain text away, and made its own from the HTML. It broke lines
only at a fixed list of tags, and cannot know a page's style sheets.

**Fix.** Each link's words are looked for in the plain text, with spaces ignored. If the two texts differ, the words must occur
equally often in both. A clipboard with HTML alone is broken at every element that is not known to be inline, and has tabs between cells.

**Test.** `everyday-editing.test.ts`, "a paste with a link keeps…".

**Cost.** A link with no words, or whose words cannot be found for certain, loses its address. With HTML alone, a `span` that only a
style sheet makes a block still cannot be told from an inline one. Browsers always copy plain text too.
Where Firefox's own plain text joins two lines, as at an `<hr>`, the editor gets them joined, as any program does.
