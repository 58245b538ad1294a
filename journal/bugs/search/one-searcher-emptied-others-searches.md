# One searcher emptied the others' searches

Homes are now told whose question it is, and serve users in turn. A question of a user with four or more under way is shared with nobody, since it waits behind those.

**How it showed.** An independent tester found it. With 30 searches of one reader on each node, 6 of an editor's 10 were partial and empty.

**The cause.** The homes' queues were first come, first served, and a question is dropped after 1.9 s.

**The test.** `SearchLaneTest`.
