# A mending tore a corrected word apart

**How it showed.** Two crossed recoveries gave " guilty not". Cleo changed the "y" to "less", and the mending
made that "less not guilt". After "g" was changed to "G", it gave "Gnot uilty".

**Cause.** A copy stayed only if visible words hung directly on it, and these hung on a deleted letter. And a
word that was moved went straight beside the other copy, whatever had been added to that.

**Fix.** Words that hang on a deleted character hold its parent, or a deleted copy's neighbours. A word is
moved past the letters that were added to its neighbour.

**Test.** "what was typed on a copy" and "no word is moved", in `mending.test.ts` and `CrossingRecoveriesTest`.

**Cost.** A few more swaps stay, marked. A first attempt also moved words past lost letters that had come
back, and one laptop then kept moving them to and fro.
