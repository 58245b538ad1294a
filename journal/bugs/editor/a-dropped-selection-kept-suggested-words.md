# A selection that was given up kept suggested words

**How it showed.** After suggesting 00 behind 12, Ctrl+Shift+Left, Right and " dead" gave "12 dead". The fix for selections in two suggestions added this case to four older ones.

**Found by.** An independent tester, in Chromium against three real nodes.

**Cause.** The editor's own key emptied its selection, but not the part that lay in the new words.

**Fix.** That part is emptied with it.

**Test.** `exact-suggestions.test.ts`, "Right, giving up".
