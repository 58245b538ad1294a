# An update went out under the title that its editor had replaced

**Found by** an independent tester of 0.4.0.

**How it showed.** A take was titled "Ten dead". Its editor chose Update, typed "Twelve dead", pressed "Make it 3 · Urgent", and sent. The new words went out under "Ten dead". "Remove them" did the same.

**Cause.** Those buttons open the dialog anew, and each passed on its own list of what to keep. None had the title, and "Send a correction instead" lacked the reason too.

**Fix.** All that an editor has entered is one value, which every reopening passes on. It is also kept when the dialog sends the editor away, to a card or to look at a colleague's change, but only for the same version or take.

**Test.** "a typed title survives", three cases in `repeats-and-changes.test.ts`.
