# A restore took back a colleague's fresh formatting

**Found by** an independent tester, in Chromium on three unchanged nodes of 0.4.0.

**How it showed.** While History was open, a colleague corrected a link and raised an exponent. **Restore this version** took both back, and "106" went out for 10⁶.

**Cause.** The words were compared with the version that was listed when History opened. The formatting was compared with the present.

**Fix.** A restore leaves alone, in each layer, whatever a mark covers that the listed version lacks.

**Test.** `formatted-undo.test.ts`, "a restore spares the formatting that came while History was open, and no other".
