# Suggested keys hid later mentions

**How it showed.** After 5,000 suggested keys in a story, no later mention or reply there reached "For me".

**Found by.** A developer, reading what each suggested key costs.

**Cause.** The index reads a story's first 10,000 comments. Since suggestions are stored at each key, a key is two of them.

**Fix.** A suggestion that was resolved with no replies is forgotten, and does not count. A late reply finds its writer in the thread's id.

**Test.** `AddresseesTest.thousandsOfSuggestedKeys…`.
