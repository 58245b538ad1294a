# Pasted cents joined their dollars

**How it showed.** From a web page, $19 with a raised 99 was saved as $1999. In Firefox, 3½ in MathML became 312, and a 10⁶ that a style sheet raised became 106. There was no notice.

**Found by.** An independent tester, through the real clipboards of Chromium and Firefox.

**Cause.** Of `vertical-align`, only `super` and `sub` were read. Fractions were not spelled out. And Firefox copies no style sheet.

**Fix.** A figure is also raised or lowered if it is aligned by a length, unlike a figure that it touches, or by `top` and is smaller. A fraction becomes 3 1/2.
The first fix did not compare their sizes, and a second tester showed that it turned a level 1250 into 12⁵⁰. Such a paste now only gets a notice.
What a missing style sheet said cannot be known, so 106 is still pasted. The page asks for a check if a figure with a class and no styles touches another.

Since then, [one rule](../../decisions/figures-that-touch-in-a-paste.md) has replaced these cases, and keeps such figures apart.

**Test.** `paste.test.ts`, "raised cents" and "a missing style sheet".
