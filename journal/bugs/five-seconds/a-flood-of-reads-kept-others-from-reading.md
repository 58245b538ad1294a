# One user's flood of reads got colleagues' reads of big stories 503

**How it showed.** On the simulator's clock, one user read more big stories than fit in memory, 60
times a second. A colleague's reads of other big stories timed out.

**Cause.** A node did not know whose reads were whose when it gave out memory.

**Fix.** A read of a text, and the read with which a PUT or a sign-off begins, names its user. One who
has read more than eight big or unloaded stories on a node in ten seconds has a lower `Need` than
all other reads. A guest tells the homes which need it has.

A second reader got round that with just eight stories, large enough to fill the memory. So each read of
a story that is not in memory now counts, even if it is the same story.

**Tests.** `BigStoriesTest.aFloodOfReadsKeepsNobodyElseFromReading`, with and without guests, and
`aFloodOfReadsOfFewStoriesKeepsNobodyElseFromReading`.

**Cost.** The message `Need` is now `Needed`, with a level. When memory is full, an honest script that
reads many stories also waits for others. Each node counts alone, and a backup is not counted.
Speed was not measured.
