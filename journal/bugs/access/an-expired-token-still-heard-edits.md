# An expired token still heard edits

A session now checks the expiry before it sends anything of a story. That is one more reading of the clock for each message.

**How it showed.** It was a known issue. A laptop that sent nothing got colleagues' edits for up to a second after its token expired.

**The cause.** Only requests and the session's tick looked at the expiry.

**The test.** `ExpiredTokenTest.aSilentLaptopHearsNothing…`.
