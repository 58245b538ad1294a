# A restore kept later formatting

**How it showed.** A restore that brought back a line break left 106 for 10⁶, and a later link, in the paragraph after it. While that was fixed, two more showed. A colleague who typed while History was open made the restore drop all its formatting. And if the restore replaced words around the selection, the next key threw an error.

**Found by.** An independent tester, in Chromium against three real nodes. A developer found the other two, by reading and by the seeded test.

**Cause.** The words after a new line break were marked anew with the styles from before the restore's own patches. The old text was found in the result by a search, which any new word in its midst defeated. CodeMirror maps a selection inside a replacement to a range that ends before it starts.

**Fix.** Those styles are read after the patches are made. A restoration lists its parts, and each is formatted where it lands. Restoring a version leaves a caret.

**Test.** `formatted-undo.test.ts`, where every restore must give exactly that version; `formatting.test.ts`, "a restore brings back a lead".
