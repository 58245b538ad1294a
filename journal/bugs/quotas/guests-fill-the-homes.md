# A reader filled the homes' memory through guests

**How it showed.** She held 10,900 empty stories through three guests. A reporter's new stories with
the same homes were then not saved.

**Cause.** A story that is in memory on a guest is in memory on its three homes. Each guest allowed
her half of its own memory, and a home admits whatever a node asks for. Opening and closing did the
same, since a story lingers for 20 s.

**Fix.** `GuestStoryQuota`: each guest allows a user only its own part of a sixth of each home's
`story_bytes`. Beyond that it sends the laptop elsewhere. Stories that nobody has open linger within
half as much.

Naming the user to the home was the other way. But a guest has one subscription for all its users,
so the home would have to be told of each who comes and goes.

**Test.** `NodeMemoryLimitsTest.storiesThatAreOpenThroughEveryGuestLeaveRoomOnTheirHomes` and
`storiesThatWereOpenThroughEveryGuestLeaveRoomOnTheirHomes`.

**Cost.** With 30 nodes of 4 GB, a user has 12 MB of small stories with the same home on each guest,
or 2,000 empty ones. With 512 MB it is 1.6 MB. That now holds only
[while the home is short of memory](guest-refused-stories-on-an-idle-desk.md). Guests keep fewer closed stories, so more opens load
again. Not measured.
