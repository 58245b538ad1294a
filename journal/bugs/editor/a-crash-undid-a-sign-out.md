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

**A failing or slow IndexedDB.** A write that failed, or took 2 s, was given up, and the page showed the sign-out
as finished. A page that started also used the token in local storage if the read took 2 s. Now:

- The write is tried again at once, and then until it works, also by later pages. It never replaces a later change.
- After two attempts every tab is signed out all the same, but the page says "Still signing out", and why,
  until the write is done. No page can do more with a disk that takes no writes.
- A page that has a token waits up to 15 s for the read, and tries it twice.

The two tests of `token.test.ts` that were expected to fail now pass, and it has three more. They use fake storage, and
stage the crash by putting back what local storage had before. `sign-out.test.ts` checks the page's words.

**Cost.** One more database, `quillhouse.sign-in`, one read of it for each page, and one fsync for each
sign-in or sign-out (not measured). If IndexedDB hangs, a sign-in or sign-out takes 4 s, and a signed-in page
starts after 17 s. Both took 2 s. A browser that has no IndexedDB at all says "Still signing out" above the form
until the next sign-in.

**Still open.** If IndexedDB cannot be read after the crash, the page trusts local storage. Otherwise a reporter whose
storage has failed would be signed out by every new page. "if IndexedDB cannot be read afterwards" is expected to fail.

## The unreadable case was no limit

We had listed it as one, since the page reads the same bytes either way. A second reader pointed out that the page knows that it could not
read, and that asking for a new sign-in is right in both cases. So local storage now notes that IndexedDB had this sign-in. If it
then cannot be read, the token is not used. The price is that a user whose storage breaks cannot start a page offline.
