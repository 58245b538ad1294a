# A guest refused an editor's stories on an idle desk

**How it showed.** On 30 nodes of 512 MB, an editor opened twelve small stories that shared a home.
The guest refused six, although that home's stories took under 8 MB. Nearly every node is a guest of
nearly every story there, so being sent elsewhere is little help.

**Cause.** The [bound on guests](guests-fill-the-homes.md) gave a user 1.6 MB of each home, as if
the same user were filling it through all 27 guests. A guest could not know otherwise.

**Fix.** A node tells the others how full its memory is (`Fullness`). While a home's stories fill less
than half of its `story_bytes`, a guest allows a user a quarter of the rest of that half: 32 MB of an
idle home in this case. The old bound is the least that it allows.

**Test.** `NodeMemoryLimitsTest.aGuestOfManyServesAUsersStoriesWhileTheirHomesHaveRoom`.

**Cost.** A new message between nodes. A user who goes through many guests can take half of a home's
`story_bytes`, where it was a quarter, and more until the guests have heard (200 ms) and swept (1 s).
Through 27 guests at once, a user opening empty stories took a home to 38 of its 64 MB. Speed was
not measured.
