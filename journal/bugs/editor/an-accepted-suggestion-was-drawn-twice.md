# A suggestion that was accepted under a selection was drawn twice

**How it showed.** A reporter selected from inside one of her suggestions into another, and a colleague accepted the first. Her page showed 13434 for 134. A rejected one stayed on her screen.

**Found by.** An independent tester, in Chromium against three real nodes.

**Cause.** The selection keeps and draws its own copy of the suggestion at its far end. Only the one at its near end was watched for a colleague's answer.

**Fix.** An answer to the far one ends the selection, and leaves the caret at the near end.

**Test.** `exact-suggestions.test.ts`, "ends a selection that began in that suggestion".
