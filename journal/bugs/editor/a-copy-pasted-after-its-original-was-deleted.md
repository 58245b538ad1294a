# A copy that was pasted after its original was deleted lost a correction

**Who found it.** An independent tester of the page.

**How it showed.** A reporter copied a paragraph, and a colleague corrected 12 to 21. The reporter deleted the paragraph and then pasted it. The story read 12, with no card.

**Cause.** The page looked for copies that lack a change only when their original was deleted.

**Fix.** The clipboard's token says what the story had at the copy. If the original's words are gone, whoever deleted them, or the paste replaces them, a paste claims the colleagues' changes to it since then, and a card opens on the pasted words.

**Test.** `blind-edits.test.ts`. The tester's scene showed it before, and passes.
