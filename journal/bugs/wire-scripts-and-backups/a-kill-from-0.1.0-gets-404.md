# A hold or a kill that 0.1.0 listed can get 404 after the upgrade (open)

**Found by** an independent tester, at 42f9f8a8. Nobody has looked again.

**How it showed.** That release listed it for an item that was never out. After the upgrade it got 404.

**Cause.** Not traced. Later releases tell customers nothing of such an item.

**Fix.** None was tried.

**Test.** None.
