# A short paste says where it came from

A paste of under 16 characters that its tab has also deleted carries an annotation, which names the copied words or says that they were not this story's. A comment follows such words only if the note names their cut. It was never released: [notes from old ids to new](comments-follow-ids.md) replaced it.

**The problem.** Comments follow a cut and paste by reading the history, in which a cut is a delete. So a deleted 12 [took its comment to another 12](../bugs/editor/a-deleted-figure-takes-its-comment-along.md).
A guess, that words whose place is taken were replaced, cured half of that and [lost a name that was really cut](../bugs/editor/comments-do-not-follow-two-cuts.md). No reading of the history can tell them apart.

| Option | Why not |
| --- | --- |
| A flag on each delete | It changes the encoding of edits, in both languages and every store. |
| A note on each cut | Copy, Backspace and paste is a move too. And stored stories have no notes, so their moved comments would lose their words. |
| A note on each delete of commented words | The deleter may be offline, and not know of the comment. |
| A note on the paste | Chosen. It is the only one that was built. |

**What it costs.** One annotation of about 40 bytes, and one more unsaved edit in the count, for each such paste. A paste with no note, by release 0.2 or a script, is judged by the old guess.
A rebase does not give the note's id a new value, so a cloned laptop's comment on its own unsaved short words can lose its highlight.
