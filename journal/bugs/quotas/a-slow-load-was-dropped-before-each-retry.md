# A big story that loaded slowly answered 503 to every retry

**Found by** a tester of the node's memory, with real nodes on overloaded processors.

**How it showed.** A closed story of 123 MB answered 503 eight times out of eight, on two of three nodes.

**Cause.** A read waits 2.5 s, in which the story must load on the node that is asked, and then on another home. With over an eighth
of the heap in use, a story leaves memory within a second of its last read. So each retry began from nothing.

**Fix.** A big story stays for 8 s after a read has got it, unless that read is answered. Its subscriptions keep it on the homes.

**Test.** `BigStoriesTest.aClosedStoryThatLoadsSlowly…`.

**Cost.** Such a story holds its memory for up to 5.5 s longer, or 8 s if the load alone outlasted the read. Any story that somebody
waits for evicts it.
