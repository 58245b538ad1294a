# A comment follows ids, never words

A paste, a drag, an undo, a restore and Keep each store a note that says which deleted characters their new ones copy. A comment whose words are deleted follows those notes, and nothing else.

## The problem

All five make new characters, so a comment's own are gone. The page used to look for the same words: among the deleter's next 20,000 steps, or within 5,000 characters.
That took five tuned lengths and [a note for short pastes](paste-notes.md), and each fix [bred another fault](../bugs/editor/comments-do-not-follow-two-cuts.md).
Two new browser tests still failed on that code. A sentence that was deleted, and pasted from elsewhere, took the comment. A name that was cut in one tab and pasted in another lost it.

## Options

| How a paste knows its source | Result |
| --- | --- |
| The tab remembers its last cut, and compares words | It was the code that we had. A second tab or a reload defeats it. |
| A token on the clipboard names the characters | **Chosen.** It is taken only by the same user in the same story. A copy has one too, since copy, delete and paste is a move. |

| What a note names | Result |
| --- | --- |
| The threads that moved | Not built. It misses a comment that is written at the same time. |
| Runs of characters | **Chosen.** Only white space may differ between the source and the copy, which covers the tabs that a table keeps. Characters that still stand get no run. |

| Whose note is believed | Result |
| --- | --- |
| Only the user who cut the words | Not built. Anybody may restore from History what a colleague deleted, so a liar would call his note a restore. He could also just resolve the comment. |
| Whoever typed the copy, if it reads as the original does | **Chosen.** So a false note can at worst move a comment whose words are deleted to the same words. |

Of two pastes the first wins, by their writers' clocks. We had meant to reuse `Remakes`. It links forms both ways and one step at a time, and its prefix opens a card, so we did not.

## What the oracle found

`page/moved-comments.test.ts` makes the same random gestures by two people in two stories. In one, each typed character is a new code point, which labels all its copies. The other has
only the letters 1 and 2. A highlight in the second must have its own labels in the first. A second property demands that words which move whole keep their highlight.

A comment names only its two ends, and deleted characters lie between them that it never had. That caused these counterexamples.

| Case | What it was | Outcome |
| --- | --- | --- |
| 259, seed 1 | A restore put back a letter that had been deleted from inside the passage before the comment. | The oracle was too strict: it is back between the comment's words. |
| 3,272, seed 1 | A colleague moved the sentence before hearing that a word in it was deleted. | The same. |
| 4,830, seed 2 | Words that had been moved to just before the passage were taken into it by its next move. | **A real fault.** A copy from inside a passage had counted if it touched the rest. Now it counts only between two other parts. |
| 8,349, seed 2 | A colleague pasted words into the passage and moved them on, all before the comment was made. | The oracle had looked only at characters that still stood. |
| 1,036, seed 2, once partly deleted passages were followed | A restore typed its words on both sides of their originals, so its own note applied to its copy again, and took in a neighbour. | **A real fault.** A copy is now followed piece by piece. |

After the last fix it passed 3,000 cases of seed 2, which is fewer than it took to find two of these. The suite runs 600. We did not run it on the code from before.

Inner copies cannot simply be ignored. A figure that is deleted digit by digit, and brought back so, has a note for each digit, and only two of those have an end.

## What it costs

- Each such edit stores one more annotation: about 100 bytes, and 30 for each further run. An ordinary paste stores none.
- An unformatted story now also records what each edit deleted, for its undo. Only formatted ones did.
- Words that are typed again by hand, and moves made by earlier releases, show only the comment's quote.
- It deleted 238 lines that compared words, and `findNear`, and added about 400. We had expected it to be shorter.
