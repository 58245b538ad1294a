# A large upload used up its own rate limit, and might never be saved

**How it showed.** In the simulator, where work takes no time, 8.6 MB in 32 stories took 4.1 s, and the
limit needs 0.3 s. Then a reviewer tried 24 MB of random letters in 100 stories. They were still not
saved after five minutes.

**Causes.**

- A node streams a laptop's own edits back to it. A large upload so puts the connection behind, and its
  subscriptions are opened again. Their unacknowledged edits then cross the line twice more, up and
  down (R8), and both counted against `weight_per_second`.
- A refused offer still counts, by an eighth of its bytes. After each refusal a client sent its whole
  window again, in every story. With enough stories that alone was over the rate, for ever.

**Fix.** Repeats have a second allowance of the same size, and count as traffic only beyond it. After a
refusal, both clients send one large offer, and widen the window by what is answered.

| Upload | Before, s | With the allowance, s | With both, s |
| --- | --: | --: | --: |
| 8.6 MB of one word, in 32 stories | 4.1 | 0.8 | 0.6 |
| 10.6 MB of one word, in 32 stories | 6.0 | 3.0 | 2.8 |
| 9.6 MB of random letters, in 40 stories | 6.2 | 4.5 | 3.2 |
| 24 MB of random letters, in 100 stories | over 300 | over 300 | 23.7 |

**Tests.** `BulkUploadTest`, one test for each cause, and `refused-offers.test.ts`.

**Cost.** A user who repeats edits can have a node do twice the work that it could before. Core time is
limited as it was. After a refusal, an upload needs four round trips to regain its window.

## Hundreds of stories

**How it showed.** Each refused story still sent one offer a second or so, and over about 500 stories of
random letters used up the rate again. In the simulator, looked at every 10 s:

| Upload | The limit needs, s | Outcome |
| --- | --: | --- |
| 15 MB in 500 stories | 7 | Saved by 20 s |
| 21 MB in 700 stories | 13 | Saved by 50 s |
| 15 MB in 1,000 stories | 7 | 537 stories unsaved at both 10 and 20 s, and all saved by 40 s |
| 30 MB in 1,000 stories | 22 | 763 stories unsaved from 10 s until the run ended at 60 s |

**Fix.** In both clients, refused offers of 2 KB or more take turns on their connection, at 2 MB a second in all. They
then use at most a quarter of the default rate, however many stories there are. Keys do not wait for those turns.

**Tests.** `BulkUploadTest.theRetriesOfHundredsOfRefusedStoriesDoNotUseUpTheRate` is the third row, and
`anUploadOfAThousandStoriesDoesNotStall` the fourth. Also `refused-offers.test.ts`.

**Cost.** After a refusal for any reason, the last of 1,000 large offers waits about 5 s for its retry, where it waited
at most 1 s. A node whose `weight_per_second` is set below a quarter of the default can still be kept over it.
