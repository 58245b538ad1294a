# A restored sentence took the next one's new first word

**How it showed.** "Two fled." was cut, and the next sentence's "A" changed to "The". Restoring " Two fled." gave "Two fled. mayor spoke."

**Found by.** A second reader of the last fix, by trying 516 combinations of cuts, neighbours' changes and selections. One failed.

**Cause.** Whether the passage ended a sentence was judged by the text after it now, which began with a small letter.

**Fix.** It is judged by the text that followed it in the version.

**Test.** The page's `history.test.ts`, "a lost sentence returns".
