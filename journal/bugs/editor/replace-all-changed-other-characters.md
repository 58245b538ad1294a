# Replace all changed characters that nobody had asked for

**How it showed.** Replacing "2" also changed "m²". Replacing "12" by "14" while a colleague was
halfway through "125" gave "145".

**Cause.** The search compares characters by their compatibility forms, and Replace all took every
match that was there at the click.

**Fix.** Replace all changes only matches that are written as the query is. It leaves those that a
colleague changed in the last 3 s, and says so. The search still finds the other forms.

**Test.** `web/test/browser/exact-deletes.test.ts`, under "find and replace".

**Cost.** Speed was not measured. No format changed.

**Found by a second reader.** The fix silently left "Griffin" if it had been pasted with the ligature
"ﬁ". Ligatures now count as their letters: "Replace all changes a name that was pasted with a ligature".
