# A paste kept words that the page hid, and symbols as letters

**Found by** the cases that a paste shares with an import.

**How it showed.** Words of no size or opacity, those for screen readers and the comments of Google Docs were pasted as a part of the text. A micro sign in the font Symbol became "m", and a table's foot that was written first came first.

**Cause.** A paste took its words from the clipboard's plain text, which has all of those.

**Fix.** [HTML is read as a browser shows it](../../decisions/html-as-a-browser-shows-it.md). Where the HTML proves the plain text false, the paste takes the HTML's words, and tells the user if it left any out.

**Test.** `html-cases.test.ts`.
