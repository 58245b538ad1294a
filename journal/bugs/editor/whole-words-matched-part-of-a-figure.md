# Whole words matched a part of a figure

**Fixed.** Replace all of 2 by 3, with Whole words, made 41.2 into 41.3 and 2,850 into 3,850.

**Found by.** An independent tester, in Chromium.

**Cause.** A word ended at any character that was no letter or digit, so a decimal point or a comma ended one.

**Fix.** A match may not begin or end inside a figure, which includes its sign, its decimals, its groups of thousands, and the parts of a time or a fraction. The dash of a range or a score still ends a word.

**Test.** "as a whole word, … is no part of a longer figure" in `find.test.ts`.
