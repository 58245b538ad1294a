# An embargo that was not entered was called saved

**How it showed.** A reporter typed a new time and stayed in the field. The top bar said "Saved", while colleagues had the old time.

**Found by.** A developer, reviewing the fix that stores an embargo only once it is entered.

**Cause.** The indicator counted edits, and this time was in none yet.

**Fix.** It says "Embargo not entered yet" until the user presses Enter or leaves the field.

**Test.** `true-messages.test.ts`, "an embargo that is typed but not entered".
