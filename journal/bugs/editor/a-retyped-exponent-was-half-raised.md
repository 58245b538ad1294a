# A suggested exponent was only half raised

**Found by** an independent tester, in a real browser.

**How it showed.** With Suggest on, 23 typed over the 2 of 10² gave 10²3.

**Cause.** The first key made the old words again, so there was no suggestion. Only a suggestion held the styles for the next key.

**Fix.** The editor keeps those styles after each suggested key, until the user moves the caret or edits.

**Test.** `suggested-keys.test.ts`, "a raised figure that is retyped".
