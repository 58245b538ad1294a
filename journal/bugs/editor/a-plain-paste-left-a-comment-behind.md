# A paste as plain text took a comment off its words

**Found by** an independent tester of 0.4.0.

**How it showed.** A commented paragraph was cut, and pasted with Ctrl+Shift+V. The comment said that its words were gone.

**Cause.** The browser gives such a paste only the plain text, and so not the token that names the cut characters.

**Fix.** A paste with no token has that of the tab's last cut, if its text is exactly the same. A plain paste in another tab still has none.

**Test.** The last in `comments.test.ts`.
