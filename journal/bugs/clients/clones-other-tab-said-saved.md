# A clone with two tabs was told "saved" of words that never were

**How it showed.** The clone typed "exempt" and showed it as saved, while the cluster had its twin's
"guilty".

**Cause.** The other tab had the twin's steps, which a node rightly acknowledged to it. That count
went into the header that the tabs share, where it passed for the typist's. The log could also get
both contents under one id, and a replay kept whichever came first.

**Fix.** The log never has two contents under one id. Its header counts the steps that it has of
each of the user's authors. A tab that would write over steps of a typist on this laptop compares
them first, and a difference ends in a rebase or a reload. A tab counts an acknowledgement for
another tab only as far as it has compared that tab's steps with its own.

**Test.** `cloned-laptop.test.ts`: the two tests of a clone's other tab, and of its twin's steps in
the log.

**Cost.** The header has one more field. A write can need one read first, when two tabs have the
same story open. A chunk with the user's own steps is packed again and not kept as it came. Not
measured.

Ignoring such acknowledgements alone was tried first. It still lost a key in 2 of 720 random runs, when
the twin's steps were in the log before the clone typed.
