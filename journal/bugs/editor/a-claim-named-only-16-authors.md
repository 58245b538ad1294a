# An edit that had missed seventeen people's changes marked only sixteen

**How it showed.** In a test of one large edit, such as a restore from History.

**Cause.** A claim names at most 16 authors, and the rest were dropped.

**Fix.** Such a claim says `"more": true`. Its edit then clashes with every earlier change by others in the
sentences that it touches.

**Test.** "seventeen people" in `remade-edits.test.ts`.

**Cost.** It marks more than it needs to. An older page ignores the new field.
