# States and comments: a field and annotations

A story's hand-over is a field, its spike is an editor's annotation, and its comments are ordinary
annotations, so none of them needed a new kind of edit or message. Whatever takes something away
(lifting a spike, resolving a thread) covers only what its maker had seen, so a concurrent spike or
reply always stands.

## The problem

A new user's review found that a reporter could not say "ready", that the desk could not filter, that
a dead story stayed listed for ever, and that the only place for a remark went to clients. All of it
has to work offline, and a node may refuse an edit only by refusing all its author's later ones too.

## The state

These options were reasoned about, and only the last was built.

| Option | Why not |
| --- | --- |
| One field with three values, and nodes refuse `spiked` from a reporter | An editor who is demoted while offline has all later words stranded behind the spike. And an offline reporter's "ready" could win over a spike. |
| An online request, like a sign-off | It does not work offline. |
| Editors' annotations with a counter, where the highest wins | One annotation with the largest number would fix the state for good. |
| **A field for ready, and an editor's annotation for each spike and each lifting** | Chosen. |

Editors' annotations already have an author of their own, so a refused one holds nothing up. The
field has two values, so two concurrent changes from the same start agree, and we do not mark it.

A spike refuses no edits, since that would strand a reporter on a train. It does not touch the wire
either: a kill needs a reason and a connection. But an embargoed item of a spiked story still goes
out, so such a story stays on the desk until it is killed. The index does not know the wire, so a
list reads past spiked stories, with one disk read for each.

## Telling the desk

The indexer leaves a story alone after reading it: for 3 s, and for minutes if it is big. That is
too long for a hand-over. `StoryLog` now tells the indexer when a write may have changed the state,
which divides that delay by 20. It is not zero, or one user could keep the indexer on one big story.
A keystroke pays one type check.

From a laptop on one node to the desk's page on another, a hand-over took 0.7 s at the median and
1.8 s at worst, in 12 tries on a short story at load 170. Most of that is the page's one-second poll.
We did not time the big story.

## Comments

A fourth section of text would have let comments be edited, but its characters have no thread, and
anybody could type inside a colleague's comment. An annotation is whole, and its author is checked.

- **Place.** A comment names its first and last characters, and quotes its words. An undo or a move
  makes new characters, so when the old ones are gone the quote is looked for nearby.
- **Resolving.** A resolve says how many replies its maker had. Those are a subset of all replies, so
  once everything has arrived the counts are equal only if the sets are. That needs no list of ids.
- **Floods.** The page shows each user's latest thread in turn, so a flood hides nobody else's.
- **Cloned laptops.** A [rebase](cloned-laptops.md) dropped annotations, which would have lost
  unsaved comments silently. It now makes them again, with their ids changed.
- **Archiving** leaves comments behind: they may quote banned words, and the successor's edits all
  belong to the user `archive`.

Comments are read after the story has opened, 4 ms at a time, and a keystroke only shifts the
highlights. We timed them with a throwaway script in Chromium, on one paste of 2M characters with
nobody else typing: three opens and 120 keys for each figure. The load was 160, so the slowest keys
(21 to 44 ms) show nothing either way.

| Open comments | First open, median, ms | Key to paint, median, ms | The same with the pane open, ms |
| --: | --: | --: | --: |
| 0 | 603 | 12 | 12 |
| 300 | 580 | 12 | 15 |
| 3,000 | 658 | 11 | 15 |

## What went wrong

We skipped redrawing the highlights if CodeMirror's `RangeSet.eq` found them unchanged. It overlooks
marks, so a story's second comment was not highlighted. The browser test with two comments found it.
