# A tab in a slug made NewsML-G2 invalid

**How it showed.** An independent tester set one from a laptop, and IPTC's schema rejected the item.

**Cause.** `slugline` and `name` allow no white space but the space.

**Fix.** They get a space for each. Refusing the sign-off would not have mended stored items, and would hold up a flash.

**Test.** `SignedBodiesTest.aSluglineHasNoTabOrLineBreak`.
