# Browser storage that only grows

A tab stores a write by adding the log's next head under a key that only one tab can get, and it never reads inside a write.
A cloned laptop's rebase is one such write, with a record by which every tab, its maker too, brings over the keys that it had yet to store.

## The problem

A write read the story's header and then wrote, in one IndexedDB transaction. That needs the page's event loop, so a tab that froze
in between kept all the user's tabs from reading and writing. A second database of *spare writes* covered for that, and had two holes
of its own. A rebase changed the tab's replica before it was stored, and another tab could merge with only one rebase. Four ways to
lose words were open, each with an expected failure.

A trial in Chromium had shown the way out. With a tab frozen for 3 s between a read and a write, another took 2,300 ms to write. With
it frozen after `add` and `commit`, that took 5 to 20 ms.

## Options

Only the last was built. The others were reasoned about.

| Option | Why not, or why |
| --- | --- |
| Blind records with automatic keys, and the header as a fold over them | A model of it passed 5,000 runs. But a blind write can put a twin's steps beside this laptop's under one id, which the log has never allowed, so every reader would need a rule for that. And the list of stories, which is read every 2 s, would fold every record. |
| Rebase only while no other tab has the story, by Web Locks | It would delete the merge. But a page without TLS has no locks, and two tabs that each need a rebase before they can store would wait for each other. |
| Give each withdrawn step a new id by a pure function | Late keys would follow by themselves. But a character's place depends on its author, so words would move. |
| One record with an explicit key `[story, turn]` | `add` is then a compare-and-set that ends without the page. But a tab that wakes after a sign-out could add a high turn that hides a newer log. A tombstone stops that, and leaves the story's id on a shared computer. |
| **The same, inside a log with a random id** | What a sleeper adds is behind a higher turn, or in a log that is gone. `Storage.write` keeps its meaning, so the tested rules about twins stay as they were. |

Entries go in a transaction before the head, because Firefox commits the rest of a transaction without a request that fails. So a
write is one read and two durable transactions, where it was one.

## The rebase

A write can now be tried twice, so a rebase had to stop changing the replica. It drafts a new log, and once that is stored its own tab
merges with it as any other does. The record in the log has the withdrawn edits, and for each of their characters its copy, or its
left neighbour if it was deleted. Late keys are made again beside whatever the records lead to, through any number of rebases.

That removed the merge's three reasons to give up, the wait for a typist in another tab, and the reload of tabs that had nothing to lose.

## What checks it

- `logs.test.ts` has three tabs write, compact and erase, and stops them at random between transactions.
- `storage.test.ts` has three real laptops type, rebase, fail and crash. Every letter that was reported stored must be there once.
- `old-stores.test.ts` upgrades what two earlier builds wrote in a real browser.

Each of the two random tests failed on two bugs that we planted by hand.

They also found a real one, in about one run of 1,000. We had matched late keys to their copies by order alone. But where two tabs had
typed in one gap, a rebase can change the order of the neighbours, and the editor was then told of changes that gave another text than the
replica's. Each splice now carries its originals. And a sign-out left an entry that a closing tab had added just after the erasure.

**No test found the worst one.** `bench browser` did: no story over 64 KB could be read back. An entry used to be many small values,
and is now one. Chromium answers a read of so large a value after its transaction has completed, and the fake IndexedDB of the
unit tests does not. A transaction now also waits for its requests, and a test in a real browser reloads a long story offline.

## A blocked upgrade

A frozen tab of release 0.1.0 keeps its database open, and IndexedDB then holds up the upgrade and every open behind it. A new tab's
first read failed after 5 s. The tab counted no unsaved edits, and so said "Saved" while unsent words lay in storage. The mistake was to
treat "could not read" as "read nothing".

A failed read is now a state of the story. The page says "Edits may be missing", and reads again every second, also offline. The same
mistake was in two more places: a sign-out gave no warning, and the search for edits that a restore had lost was never repeated.

We did not try reading the old format before asking for the upgrade. That would help only the first new tab, since its request blocks the others.

## What it costs

- A process that is stopped between `add` and `commit`, as by a debugger, still holds the lock. Spare writes covered that, and now only the
  dialog does.
- The code is no shorter. We had guessed at 400 lines fewer. The migration keeps half of the spare writes' code, and the merge is longer.
