# A key waited for a minute behind big stories in which nobody typed

**How it showed.** With 90 stories of two million characters open and idle, 17 to 19 of 90 keys were
unsaved after 5 s, and the last took up to 57 s.

**Cause.** `MemoryQueue` gave out memory by lot, drawn every 30 s. That an edit or a read was waiting
counted for nothing.

**Fix.** A story is *needed* while an edit, a read, a repair or a laptop that may lack something waits
for it. It goes first, and evicts a story that is only watched. `Need` tells the homes. A node
remembers how many steps an evicted story had, so laptops that reopen it and lack nothing do not make
it needed. Among equals the lot still decides.

**Tests.** `BigStoriesTest`.

**Cost.** A new message between nodes. When memory is full, a story whose typists pause for a second
may be evicted and read again. Speed was not measured.

**What failed.** Letting any story evict any quiet one saves the keys, but watched stories then evict
each other for ever.
