# Signing out on an error page erased nothing

Every page now listens for its user's leaving before anything can fail. One that has no laptop asks a node whether the token is of this cluster, which can delay a sign-out by 3 s.

**How it showed.** An independent tester found it, on the page of a failed sign-in. The token went, but the stories and the provider's session stayed.
Looking for the same mistake showed [its opposite](a-link-erased-words-that-a-restore-lacked.md).

**The cause.** The sign-in address returned before the page began to listen.

**The test.** `sign-out.test.ts`, "signing out on an error page…" and the two after it.
