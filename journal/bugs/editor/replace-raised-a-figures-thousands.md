# Replace raised a figure's thousands

**How it showed.** Replacing "2nd", with its letters raised, by "2,000th" raised ",000th", in the page and by a PUT.

**Found by.** An independent tester, trying to break the fixes that had just been made.

**Cause.** Only digits counted as the number that starts the new part, and this one starts with a comma.

**Fix.** The number includes the separators between its digits, in both twins.

**Test.** `replaced-words.jsonl`, "an ordinal with thousands".
