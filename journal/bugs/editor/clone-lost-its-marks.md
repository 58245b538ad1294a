# A cloned browser's edits lost their marks

**How it showed.** Reading the code, and then in a test. A clone typed over words that a colleague
had changed since they were selected. The sentence was marked until the clone's edits were made
again under a new id, and then it was not.

**Cause.** Such a mark rests on a claim, an annotation that says which steps the user had not
noticed. A rebase dropped the claims.

**Fix.** A rebase merges them into one claim, which covers all the edits that it makes again. That
can mark more sentences than before. One claim names 16 authors at most, so the marks against any
earlier ones are still lost.

**Test.** `web/test/browser/cloned-laptop.test.ts`, "a cloned browser's edit over words that it had
not noticed stays marked".

**Cost.** Speed was not measured. No format changed.
