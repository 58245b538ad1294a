# A crossed reply mixed two figures

**How it showed.** A reply to a suggested 130 crossed its writer's Backspace. She went on to type 125, and the only suggestion was 1530.

**Found by.** An independent tester, who was trying to break [the fix that caused it](a-reply-split-a-suggested-figure.md).

**Cause.** The reply opened the withdrawn form again. Once her own wording equalled the story's, that form became her wanted text, and took the next key.

**Fix.** A withdrawn form is wanted again only after **Reopen**. Her next key at its place resolves it, and quotes the reply in an open comment.

**Test.** `suggested-selections.test.ts`, "a reply that crosses a key".
