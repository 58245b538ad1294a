# Rui answered for Rui Costa

**Found by** an independent tester, with the users "rui" and "Rui Costa".

**How it showed.** If rui mentioned Rui Costa, or replied last in a thread that did, the story never came under Rui Costa's "For me".

**Cause.** Nodes have no list of users, so a mention stands for every name that it could be. If any of them had the last word, all of them counted as answered.

**Fix.** The last word answers for its writer's name and the shorter ones, and not for the longer. Until Rui Costa answers, rui is still told of that mention too, since nothing says that the longer name is a user.
That was [closed later](rui-was-told-of-rui-costas-mentions.md).

**Test.** `AddresseesTest.ruiCanMentionRuiCosta`, and `aReplyByRuiDoesNotAnswer…`.
