# A reply split a suggested figure

**How it showed.** A reporter suggested 130 for 12. After a reply, Backspace and 5 made a second suggestion, of 15.

**Found by.** An independent tester, in a real browser.

**Cause.** A suggestion with a reply was left out of its writer's wanted text, though it was still drawn. Keys went to the struck-out words.

**Fix.** Every open suggestion is in the wanted text. Changing one resolves its thread, so its replies are quoted in a new, open comment on the same words.
Without that, a key could hide an objection from whoever accepts or signs off. Refusing the key would have dropped letters in mid-sentence, and moving the thread needs a new format.

**Test.** `suggested-selections.test.ts`, "a suggestion that has a reply".
