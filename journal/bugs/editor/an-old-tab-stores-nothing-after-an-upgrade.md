# After the upgrade from 0.1.0, an old tab can neither store nor send keys (open)

**Found by** an independent tester, at 42f9f8a8. Nobody has looked again.

**How it showed.** It began once another tab had loaded the new editor. The page said so.

**Cause.** Not traced. That upgrade changes both the browser's storage and the protocol.

**Fix.** None was tried.

**Test.** None.
