# The test of two rival contents expected a winner

The test was wrong, and has been replaced. It now follows the protocol as a laptop does, and also
checks what each sender is told.

**How it showed.** On a crowded machine, `HostileInputTest.twoContentsOfferedToTwoNodesAtOnceEndAsOne`
got 404 for 90 s.

**The cause.** If the third home is late, the other two each object to the other's content and drop
their own (R5). Neither was called saved, and a laptop then makes its edit again under a new author
(R8). The test's raw sockets ignored the request to open the story again. Pausing the third home for
60 ms showed it in six rounds of six.

**The fix.** Each sender must be told `Saved` or `Forked`, never both `Saved`, and the text must be
that of whoever was told `Saved`. Two more rounds pause the third home. Of 240 rounds, 57 dropped both
contents, and every round ended within a second.

**The cost.** None to the product.
