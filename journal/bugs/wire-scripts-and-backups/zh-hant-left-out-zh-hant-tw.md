# A buyer of zh-Hant got no zh-Hant-TW

**Found by** a reviewer and two independent testers.

**How it showed.** The item was missing from that customer's feed, and from a list by that language.

**Cause.** Only a whole tag and its first part matched.

**Fix.** Every prefix that ends before a hyphen matches, as in RFC 4647. The search index has a new format, so it is rebuilt once.

**Test.** `EntitlementTest.aLanguageMatchesByEach…`.
