# One user's refusal was given to others

A refusal is now thrown before there is anything to share.

**How it showed.** An independent tester found it. While a reader was at the bound for searches, an editor with one request got 503 eleven times in 14 s.

**The cause.** The refusal was a failed future, which `QueryCoalescer` kept for everybody who asked the same.

**The test.** `GreedySearcherTest`.
