# A second restore doubled the words of a user who has two laptops

**How it showed.** In 21 of 150 random runs with two restores, the words stayed there twice.

**Cause.** The second recovery took out the first with its notes. So nothing told her other laptop
that the new copies were of the characters which it had.

**Fix.** A recovery repeats the user's notes that it takes out, pointing at the new copies.

**Test.** "a second restore", in `RecoveryTest` and `recovery.test.ts`.

**Cost.** More notes. Not measured.

Of 450 such runs, one still doubled a letter and one brought a deleted letter back. Both were
[fixed later](crossing-recoveries-doubled-words.md).
