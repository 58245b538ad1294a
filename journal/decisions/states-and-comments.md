# States and comments: a field and annotations

A story's hand-over is a field, its spike is an editor's annotation, and its comments are ordinary
annotations, so none of them needed a new kind of edit or message. Whatever takes something away
(lifting a spike, taking back a hand-in, resolving a thread) covers only what its maker had seen, so
a concurrent spike, hand-in or reply always stands.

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

Editors' annotations already have an author of their own, so a refused one holds nothing up. Going
back to draft names the hand-ins that it takes back, as lifting names a spike.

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
On one paste of 2M characters, four changes of state reached another node's list in 1.3 to 2.1 s, at
load 110. We did not time a story of a million pieces.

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

Somebody who had not written this then tried to break it in browsers, and found these. Each now has
a test.

- **A comment could be typed into the story.** Posting one put the focus back in the body, so a
  second line after Enter became copy. And the shortcut worked only in the body, so in the headline
  the comment replaced the selected words. The focus now stays in the box, and the shortcut is the
  whole page's.
- **A hand-in could be lost.** The field's last writer won. We had reasoned that two changes from the
  same start agree, but a reporter's offline "ready" lost to a colleague's "ready" and then "draft",
  which is what sending an earlier version does.
- **The state of a very large story froze.** The indexer reads only as much as fits in a sixth of the
  heap, which 24 MB of comments from one token exceed. The state needs no history now, so
  `StoryScan` reads it from the rest as well. A hand-in behind such a flood took 0.6 s.
- **A desk in a hidden tab stopped counting**, which is when its title is all that an editor sees.

These held: forged writers, markup, impossible times and ids, a phone 320 pixels wide, and killing
the node that both the reporter and the desk were using. One flaw is left. A laptop is trusted about
how many replies it had seen, so a stolen token can resolve a thread in advance, under its own name.
