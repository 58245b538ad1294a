# Undo takes back only what is still as its user left it

An undo or a redo skips each part that a colleague has since changed, deleted or built on, and says so. Moves, rows and columns are undone whole or not at all.

## The problem

CodeMirror maps an undo over others' edits by position, and always puts back what its step deleted. That [joined old words to a colleague's](../bugs/editor/undo-joined-old-words-to-a-colleagues.md), and only a card told of it.

## Options

| Option | Result |
| --- | --- |
| Make the undo, and open a card | What we had. A wrong figure is saved until somebody reads the card. |
| Repair the result afterwards | What tables had. It typed tabs again, and its redo split rows. Deleted. |
| Refuse any step whose sentence a colleague has touched | Two people in one paragraph could undo nothing. |
| A history of our own, by characters' ids | A retyped character goes in front of the tombstones beside it, so undoing two deletes of `abc` would give `acb`. It needs anchors for every cut. Not built. |
| CodeMirror's history, with parts left out | **Chosen.** The earlier steps are mapped over an edit that makes the skipped parts again. It reads two private names, which the tests would miss at once. |

`undo-rule.ts` has the rule. It asks the story what others have typed and deleted around each part since the step began. If nobody else has edited since, it does nothing.

## What the oracle found

Each word has a number that it hands on to its replacement. After each of two people's random deeds, no word may be joined, doubled, beside its rival, or in another paragraph, row or column.
No undo may bring or remove a word that the other person last changed. A second test demands that all is undone, with no notice, if the colleague worked elsewhere.

With the rule switched off, all three random tests fail in their first story. The suite runs 450 stories of 40 deeds, and one of 40 deeds in Chromium.
About 5,000 stories on three other seeds found three more faults, which are below. Each seed passed after its fix, but the search ended before it had stopped finding any.

## Wrong guesses

- **That the story shows all that a colleague has done.** Once the user deletes a passage and undoes that, its characters are the user's own, and the tombstones lie beside it. The oracle found `kokofb110` in its 17th story.
  So each part must also still be as long as its step left it, and a retyped character counts as its original's writer's.
- **That lengths show all the rest.** A step that only deleted has no length to compare. It now also looks for a colleague's deletes where its neighbours' earlier forms lie.
- **That whole paragraphs can always come back.** One that began with its line break ran into the next, once the paragraph above had gone. Another gave a table's first row the style of the paragraph that had followed it.
- **That an empty step means a colleague's delete.** It may be a key and its Backspace, and is then passed over in silence. The first fix for that made a test's loop endless, and held up the whole suite.
- **That a skipped part is the user's own.** An earlier step would then remove a row from around a column that has stayed. Skipped steps count as a colleague's.
- **That skipping a paste is enough.** The next undo would put back the cut, beside the corrected copy. Words that have a standing copy are not put back.

## What it costs

It errs towards skipping. One letter that a colleague corrects in a pasted page keeps the whole paste, and their correction stays theirs even after they undo it. History can still restore the earlier text.
