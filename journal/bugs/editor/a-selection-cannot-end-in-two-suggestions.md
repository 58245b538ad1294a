# A selection cannot end in two suggestions

**How it showed.** In "a 1 2 b", with Suggest on, type 00 after the 2 and then after the 1. Press Left, Shift+Right four times, and 5. Accepting gives "a 105b", where the same keys made directly give "a 1050 b".

**Found by.** A developer, looking for more of a kind that had just been fixed.

**Cause.** Only one end of a selection can be inside new words. The other passes them whole.

**Fix.** The draft has a place for the far end too, and draws what is selected there. Shift and a click extend a selection into new words.
Dragging from inside new words still selects nothing, which the user sees.

**Test.** `exact-suggestions.test.ts`, "selects from inside one suggestion into another".
