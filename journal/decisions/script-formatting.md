# A script's write marks the difference

A node works out the styles that a script's new text should have, and those that the old marks would give it. It adds marks only where they differ.

## The problem

Scripts made no marks, so a style went by where the diff happened to put words. [The rules](../../docs/integrate/formatting.md#under-a-script) say what users expect instead.

## The options

Only the last was built.

| Option | Why, or why not |
| --- | --- |
| Mark every splice, as an acceptance does | A mark takes about 800 bytes at each read, for ever. A table of 50 rows that is put every 10 s would make 18,000 an hour. |
| Apply the plan to a copy, and compare | It doubles the story's memory. |
| **Walk the story as if the splices were made** | `MarkPlacement` takes any walk, so the prediction is the real rule. |

Words that replace the start of a style are inserted after its first old character, inside the mark. Twenty-nine changes of a bold figure then add no mark.
A figure of one digit that is the whole of a mark still adds one each time.

Replaced words go by the editor's rule for Replace all, and both pass the same recorded cases. The rules for lines are guesses, as the diff is.
A line between an introduction and a list should be plain, and a ranking's new leader in the same place should be numbered. Only their looks tell them apart.

## The costs

A write to a story with any mark now reads its whole text, so a PATCH there is bounded by the length too. It also borrows 24 bytes a character for the lines that it touches.
A table whose rows keep moving gains marks at each PUT.
We did not time it. A story with no marks pays nothing.

## Wrong guesses

We first only kept a rewritten sentence's styles from its new words. The link then stayed on the spaces between them.
