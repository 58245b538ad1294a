# Backspace took the neighbour of a letter that a colleague had just deleted

The editor now remembers on which side of the caret such a letter lay, until the user has had time to
see it go. The old random run's oracle was right.

**How it showed.** Once in about 1,350 random actions in three browsers, with no seed kept. We wrote a
seeded fuzzer, in which three people work in five letters through the page's own binding and filter. Its
oracle knows only what each screen showed, and when. It found a case within 320 runs, for 8 seeds of 8.
We cannot say which of these causes the first sighting had.

**Causes.** The filter told "behind the caret" from the order of the story's tombstones.

1. A typed letter goes in front of the tombstones at its place. Ben takes the 5 off "125", Ana types a
   letter and presses Backspace twice, and the 2 goes.
2. A third person's letter goes in front of them too, and hid them from the filter.
3. A selection that colleagues had emptied opened again around a third person's letter, after the
   filter had forgotten the selection. Backspace then took that letter.

**Fix.** `caret-surroundings.ts` notes the side at each of the user's edits. Text that went just before
the caret was placed counts on both sides. An emptied selection becomes a real caret at the first refusal.

**Test.** `exact-deletes-model.test.ts` has the fuzzer and a fixed case for each cause. It also fails if a
delete is refused when nothing has arrived for 3 s. 400,000 runs of up to 60 actions passed. The first
cause is also in `exact-deletes.test.ts`, in Chromium.

**What the oracle leaves open.** If the caret is put beside letters that are themselves too new to have
been read, no screen shows where a deleted letter was among them. The oracle then expects nothing of it.

**Cost.** A few more deletes are refused, for up to 3 s. Speed was not measured. No format changed.
