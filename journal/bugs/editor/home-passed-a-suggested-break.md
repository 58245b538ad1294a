# Home and End passed a suggested line break

**How it showed.** Enter, Home and a key put that key at the start of the paragraph before.

**Found by.** A second reader and an independent tester, each with random keys.

**Cause.** A suggested break is drawn as ¶ within its line.

**Fix.** They stop at the edge of the wanted paragraph.

**Test.** `exact-suggestions.test.ts`, "Home and End beside a new break".
