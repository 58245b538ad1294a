# A PUT of the headline, or one that got 412, changed the text

**How it showed.** A PUT of "guilty" lost its connection, and an editor wrote "innocent". The
script's next PUT, of the headline or with an old tag, left "innocent guilty".

**Cause.** Every PUT first sent its user's unfinished plan, whatever its own section and
precondition.

**Fix.** Each section has its own log. A PUT whose precondition fails sends nothing. One that would
be refused only because of the unfinished plan waits until that plan's PUT cannot be running, and
then sends it and replaces its words. If it did not wait, two PUTs with one tag could both get 200.

A PUT could also get 412 while its own plan was one of two in the first round, and a slow vote could still choose
that. It now gets 503 (`AbandonedPutTest.aPutIsNotRefusedWhileAnotherNodeMayStillChooseItsPlan`).

**Test.** `AbandonedPutTest`.

**Cost.** After a PUT is abandoned halfway, a different text with `If-Match` waits for up to 31 s.
Finishing another attempt's plan copies the story once more.

**This broke a promise.** A PUT with `If-Match` could then delete words that the tagged text lacked. It
[no longer replaces them](tagged-put-deleted-other-words.md).
