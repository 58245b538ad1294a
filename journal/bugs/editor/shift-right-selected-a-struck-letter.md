# Shift+Right selected a struck-out letter

**How it showed.** Before struck-out words, Shift+Right and a key replaced nothing.

**Found by.** An independent tester, with random keys.

**Cause.** Only a step backwards passed struck-out words.

**Fix.** A step either way passes them.

**Test.** `suggested-selections.test.ts`, "Shift+Right from before struck-out words".
