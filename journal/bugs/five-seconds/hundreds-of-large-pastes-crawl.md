# Hundreds of large pastes, sent at once, upload at a fraction of the user's rate (open)

**How it shows.** A tester of the clients found it, with no fault. The npm client made one edit of 60,000 random letters in each of 700
stories. Four at a time, all were saved in 60 s. All at once, 406 were saved after 249 s, and on an overloaded machine none after 307 s.
Nothing is lost. The Java client does the same in the simulator: 265 of 400 were unsaved after twice the time that the rate limit needs.

**Cause**, by reading. [Retries take turns](repeated-offers-used-up-the-rate.md#hundreds-of-stories), but only one offer for each
refusal. Such an edit takes several, and a retry begins it again. A node also keeps only 256 unfinished uploads for a user, which then evict each other.

**Fix.** None has been tried. A laptop could have only a few uploads unfinished at once.

**Test.** `BulkUploadTest.hundredsOfLargePastesAreSavedInTwiceTheTimeThatTheirRateNeeds` is expected to fail.
