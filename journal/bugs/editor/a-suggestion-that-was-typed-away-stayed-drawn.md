# A suggestion that was typed away stayed drawn

**How it showed.** With 1 suggested for 12, typing 2 withdrew the suggestion, but the screen still showed it.

**Found by.** A developer, in the output of a tester's script.

**Cause.** The effect that ends a draft has the value `undefined`. CodeMirror drops such an effect when it joins two transaction specs.

**Fix.** The key makes one spec.

**Test.** `suggested-selections.test.ts`, "a slow laptop draws suggested digits once, for 12 in place of 12".
