# Paging dropped stories across a refill or a move

Each home now has a random number for each shard's dates, and a cursor carries their sum. A page with another sum says `partial`. So does one after a plain restart, which used to be whole.

**How it showed.** Two independent testers found it. Of 39 walks, 3 to 6 lacked a story and up to 21 had one twice, and no page said `partial`.

**The cause.** A cursor named only each shard's slot. A newcomer or a refilled disk has the same slot and other times. One time on all homes would keep such pages whole, but they would have to agree on each change.

**The test.** `PagingTest`.
