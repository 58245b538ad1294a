# The editor refused changes to a user's own letters

**How it showed.** A reviewer had a colleague delete the word just after the caret. For the next 3 s
Backspace did nothing, so "Te", Backspace, "he" gave "Tehe". An input method left "k蚊", and a dead key
left "´" for "é". The fix for [a cut that took a neighbour](cut-took-a-whole-paragraph.md) caused it.

**Cause.** Any freshly deleted text that touched a change counted as a change to its characters,
on whichever side it lay.

**Fix.** For a change that starts or ends at the caret, only deleted text that the key would have met
counts. The editor remembers [on which side of the caret](backspace-took-a-neighbour.md) it lay.

**Test.** `exact-deletes.test.ts`, "a colleague's delete beside the caret does not stop", five cases.

**Cost.** Speed was not measured. No format changed.

**A first try failed.** A random run in three browsers found that Delete took a neighbour if one deleted
word lay on both sides of the caret: "nor what follows a word that has just gone from around the caret".
