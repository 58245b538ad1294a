# Other ways of moving a sentence still let an undo bring back its old wording

A tester of [the first fix](undo-of-a-move-reverted-a-correction.md) found three ways in Chromium. Two are fixed, and one is open.
In each, "Smith was found not guilty." was back at its old place with no mark.

**Copy, paste, Delete.** Ben corrected the copy. Ana's first undo put the original back beside it, since that step does not touch the copy.

**Words at the copy's edge.** Ben typed "It is untrue that " before a moved sentence. The undo took the copy away in one whole piece, so it
was not refused. Only his stranded words were marked.

**Fix.** The step that completes a move, be it the paste or the delete, notes where the copy is and how it reads. Its undo is refused if the
copy reads otherwise, or if what was typed at either end is in one sentence with it. A paste of what was last deleted is a move too.

**Test.** `exact-deletes.test.ts`, "an undo does not bring back the old wording…". `editor.test.ts` checks that writing elsewhere refuses nothing.

**Cost.** More undos are refused, and with them those of all earlier steps. No format changed. A delete is known for a move's end only if
it takes the words of the last paste in one go.

## Still open: a copy that was typed key by key

Ana deletes the sentence, and types it again elsewhere. Ben deletes "not " there. She undoes it all, and nothing is marked. If she retyped
two sentences in their place, only the first is marked, though he changed the second. One sentence in its own place is marked rightly.
The expected failure is "a copy that was typed key by key…".

**Cause.** Typed steps are never refused. The undo is recorded as made unaware of Ben's delete, but the review compares only changes to one
sentence. It follows a move by its text, and the copy that the undo cut no longer had the old text.

**Considered, and not built.** Typing is many small steps, and none knows that it repeats older words. Refusing every step that a colleague has
shortened would end undo for anybody whose typo was corrected. Refusing only the later step that puts the old words back would leave the story
with neither wording. A mark on all that such an undo puts back needs a new kind of annotation.
