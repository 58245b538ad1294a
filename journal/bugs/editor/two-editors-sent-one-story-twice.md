# Two editors sent one story twice

**Found by** an independent tester.

**How it showed.** Both pressed Send in the same instant. Clients got two items, and one editor was told afterwards.

**Cause.** Each page looked at the story's items just before it sent, but only the ledger can order two requests, and it takes any first release.

**Fix.** A first release can say `onlyItem`, and the ledger then refuses it beside a live item. The condition is filed with the request, since any node may decide it later. A rule for all requests, such as "the same words within ten seconds", would have been a guess, and would have broken programs that send several items. The warning afterwards is deleted.

**Test.** `SigningTest.ofTwoEditorsWhoSend…`, and `sign-off.test.ts`, "a release that crosses a colleague's".
