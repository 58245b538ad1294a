# Two kinds of late PUT still replace a later text (open)

**How it showed.** A script gives up on a PUT without `If-Match`, and puts another text. The first
then takes effect if it was held up before it reached its node, or if the second changed nothing.
It needs a proxy that keeps the node's connection open, which the shipped one does not.

**Cause.** The node's [guard](bug-abandoned-put-replaced-a-later-text.md) compares the times at
which PUTs reached nodes, and only a PUT that changes something records its time.

**Fix.** None. A request that is held up before the node has the same bytes as a new one, so no node
can tell them apart. For the other kind, an unchanged PUT could take a turn in the log. We did not
try that: a user can write to one story about 5,000 times, so a script that repeats its text every
second would be locked out within two hours.

**Test.** Both tests of `LatePutTest` are expected to fail.

**Cost.** None.
