# A restore deleted what was written after History was opened

**How it showed.** Ana opened History to take back a slip. Ben filed a paragraph meanwhile. Her
restore deleted it, though her dialog had never listed it.

**Cause.** The timeline is a snapshot, but a restore deleted from the story as it was at the click.

**Fix.** Both kinds of restore delete only characters that were there when the dialog opened. A
restored sentence that a colleague has changed since is marked. If a cloned browser has given its
edits new ids meanwhile, the restore is refused; that case has no test.

**Test.** `web/test/browser/exact-deletes.test.ts`, for a version and for a selection.

**Cost.** Speed was not measured. No format changed.
