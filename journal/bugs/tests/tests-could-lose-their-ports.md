# Tests could lose their ports

**Found by** an independent tester, by reading.

**How it showed.** No failure is on record.

**Cause.** One freed a port in the kernel's own range, seconds before its provider bound it. And two processes could find the same ports free.

**Fix.** Both claim their ports.

**Test.** `sign-in.test.ts`, and the users of `TestConfigs`.
