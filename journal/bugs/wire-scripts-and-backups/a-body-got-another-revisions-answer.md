# A request got 200 for a sign-off with another revision

**How it showed.** By reading, and then in a unit test. A release that named no `revision` got 422, "ask for revision 4". The same with
revision 4 went out. The first body was then sent again, and got 200 with the second's sign-off. That needs a client which keeps its `signedAt`
after a 422. The words, the fields and the reason were the same.

**Cause.** A request that named no revision was taken for a retry of a sign-off with any revision.

**Fix.** It matches only the revision that it would get: one above that of the sign-off that it follows.

**Test.** `SignOffRequestTest`.

**Cost.** None known.

## Still open: two spellings of one sign-off

An empty `reason` and none make one sign-off, as do the usual `revision` and none. But each body has its own record of attempts. So if one is
refused before it has passed its checks, and the other is sent once it has become valid, that one goes out. The first then gets 200 too.

That 200 is true: the sign-off is on the wire, and its editor asked for exactly that. An id is a hash of all that customers get, so two that differ
never share one. It needs a client that keeps its `signedAt` after a 422, which [the guide](../../../docs/integrate/wire.md#signing-off) tells it not to.

**Test.** `SignOffTest.norIsItAnsweredWithAnotherSpellingsSignOff` shows it on real nodes, and is expected to fail.

**Not taken.** These were thought through, and none was built.

- One record for all spellings. Its id would change for some bodies, so across an upgrade the very same body could get 422 and go out.
  And the usual revision is unknown while the sign-off that it follows is.
- Answering 422 again, though the sign-off is in its story. That would tell an editor that words which customers have never went out.
- Saving each refusal under every spelling. That is the likeliest fix, but a first release may name any revision, so it has spellings without end.

**Found by** reading the code. A developer then staged it.
