# Search lagged by over 3 s, and said that it was whole

An answer now waits for the changes that it must have, and says `partial` if the index cannot get to
them in 1.5 s. Only the words of a story of over about 50,000 typed characters may be later.

- **How it showed.** On an idle cluster, 8 of 10 corrections to one-line stories were missing from a
  whole answer after 3 s, and the worst for 4.6 s.
- **Cause.** The waits added up: 3 s between two readings of a story, the indexer's sleep, 2 s between
  refreshes, and two caches. A story counted as late only after a minute, and as done before any
  search could see it.
- **Fix.** A story counts as read only after the refresh that shows it. A question that needs an
  unread change has the indexer read it first. A shared answer's age counts from when it was begun.
- **Rejected.** Shorter waits alone pass on an idle machine, and promise nothing on a busy one.
- **Test.** `WholeSearchTest.aCorrectionIsFoundWithinThreeSeconds`.
- **Cost.** While people search, a node reads each small story that is being typed in about once a
  second, where it took 3 s or more, and may use half of a core or more for that. A search can wait
  for it. Neither was timed, and the figures in [search.md](../../decisions/search.md) are from before.
- **Later.** The plain list [had the same bug](list-showed-old-headlines.md).
