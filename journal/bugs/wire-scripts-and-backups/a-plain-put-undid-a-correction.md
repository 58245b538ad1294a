# A plain `put` undid a correction

**Found by** an independent tester, on three real nodes.

**How it showed.** A robot put "Dead: 12". An editor typed 21, and the robot took that in with `--if-match`, which changed no words.
She corrected it back to 12. The robot's next plain `put` exited with 0, and the story said 21 again.

**Cause.** A text counted as a user's own if it read the same without anybody else's edits. Her two edits cancelled out.

**Fix.** Unless the user last put that very text, it must also have no character of anybody else's, even a deleted one. Looking only at the visible ones would miss a word that she added and then took back.
The cost: if the robot last wrote by PATCH or from a laptop, a colleague's key that was typed and deleted again now makes `put` ask for `--if-match` once.

**Test.** `ReplacementTest.aCorrectionBackTo…` and `norIsATextFromWhich…`.
