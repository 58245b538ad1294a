# Selections missed the user's suggested words

**How it showed.** A moved paragraph left its suggested "Former" to the next. A double click on 12, with a suggested 0, and the keys 95 gave 950.

**Found by.** An independent tester, trying to break the fixes that had just been made.

**Cause.** New words at a selection's ends were always left out, and steps by a word passed over them.

**Fix.** A selection has the new words that end its paragraph, and the new letters that end its word. A match has neither, and a clicked word only the letters. Steps by a word go by the wanted text.

**Test.** `exact-suggestions.test.ts`, "counts the user's suggested words" and "a double click takes".
