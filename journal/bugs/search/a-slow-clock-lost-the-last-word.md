# A slow clock kept a reply from being the last word

**Found by** an independent tester, by reading.

**How it showed.** "For me" and the page could differ on who had the last word in a thread.

**Cause.** The index ordered comments by their laptops' clocks, and the page by what each had seen.

**Fix.** The index no longer goes by time alone.

**Test.** `AddresseesTest.aReplyIsTheLastWord…`.
