# A crash of the browser undid a sign-out, or a sign-in

**How it showed.** Chromium was killed just after the page had said "Sign in to the desk". It came back
signed in, so the next person at a shared laptop could write and sign off as the last. Killed just
after a sign-in, it came back signed out. Offline it then could not show the edits that it had said
were on this laptop.

**Cause.** The token was only in local storage, which browsers write to disk seconds later.

**Fix.** Each sign-in and sign-out is first written to IndexedDB with strict durability, with a serial
number. A page that starts takes that record if it is later than the one in local storage. The
independent check no longer waits for the token to reach the disk before it kills a browser.

**Test.** The two tests of a crash in `sign-out.test.ts`. Both failed without the fix. Firefox was not killed.

**Two bugs in that fix.** A sign-in that waited for a slow disk undid a later sign-out in another tab. It now
yields to the later change. And a sign-out that missed IndexedDB left the old token there for good. The next
page now writes it again. Both tests in `token.test.ts` failed first.

**Cost.** One more database, `quillhouse.sign-in`, one read of it for each page, and one fsync for each
sign-in or sign-out (not measured). If IndexedDB fails, or takes over 2 s, the page goes on with local
storage alone, and a crash can then still undo the change.

**Still open.** That last case. "if IndexedDB fails" and "if IndexedDB is slow", in `token.test.ts`, are expected
to fail. They use fake storage, and stage the crash by putting back what local storage had before the sign-out.
