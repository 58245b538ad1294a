# A request got 200 for a sign-off with another revision

**How it showed.** By reading, and then in a unit test. A release that named no `revision` got 422, "ask for revision 4". The same with
revision 4 went out. The first body was then sent again, and got 200 with the second's sign-off. That needs a client which keeps its `signedAt`
after a 422. The words, the fields and the reason were the same.

**Cause.** A request that named no revision was taken for a retry of a sign-off with any revision.

**Fix.** It matches only the revision that it would get: one above that of the sign-off that it follows.

**Test.** `SignOffRequestTest`.

**Cost.** None known.

**Limits.** Two spellings of one sign-off, such as with an empty reason and with none, are still one sign-off. So if one is refused and the other
goes out later, the first then gets 200. An id is a hash of all that customers get, so two that differ never share one.
