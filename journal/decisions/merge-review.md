# Review after a merge, by words

The page works out from the story's history where two people changed the same word, or two words
side by side, unaware of each other, and marks those places for review. **[Marking
sentences](sentence-marks.md) has replaced that rule**, and the checks that were kept in each
browser; the incremental scan and the review of fields remain.

## The problem

Copies that agree can still be wrong. Two people fix "gilty" and the story reads "guiltynot guilty",
the same on every screen. No CRDT can choose between them, so the page has to find such places and
make somebody look.

## What is a clash

| Option | Why, or why not |
| --- | --- |
| Compare the text before and after a reconnect | Only the one who was offline sees it, and a reload loses it. The editor who sends the story is usually somebody else. Not built. |
| Concurrent siblings in the tree | Misses two changes a letter apart, and everything that involves a delete. Not built. |
| Concurrent changes in one paragraph | An offline afternoon would mark every paragraph. Not built. |
| **Concurrent changes that touch one word, or have only a space between them** | Worked out from the story alone, so every copy marks the same places, at no cost on the wire. |

The space matters: Ana adds " not" after "is", Ben adds "not " before "guilty", and neither has
touched the other's word. Three things are not marked: a new paragraph beside a change, the same
deletion made twice, and deleting text that the other never had.

## Two misses that tests found

**Seen in part.** A stamp opens a burst, and having seen any of a burst counted as having seen it
all. That looked like a small error until the first browser test made a clash quickly: Ana's line
was cut in mid-burst, she typed on, and nothing was marked. That is the commonest way to go offline.
A stamp names an exact step, so the page now also counts a step as unseen if the other's stamp names
an earlier step of the same burst. What is compared is the end of a run that the other change
touches; otherwise fixing a typo behind somebody who is still typing would be a clash.

That was still not exact. Only the first stamp to name a burst knew how much it had seen, so the
last seconds of a burst were taken as seen by that author's later bursts. A run of backspaces was
also dated by its first key, and a run to the right of a change by its first character.

| Option | Why, or why not |
| --- | --- |
| Count a step as seen only if some stamp on the way names it or a later one | No miss. But nobody names a burst twice, so correcting the end of somebody's last burst would be a clash for ever. Not enough alone. |
| Have stamps name an author again after each new step | A cost for each key on every node, and in a crowd a stamp has room for only four. Not built. |
| **The first, and the page's stamps also name whoever changed the text within 32 characters** | Exact where it matters, in any crowd. Each neighbour is named once, until they type there again. No format changes. |

Java's stamps are as they were, so a program that corrects the end of a burst can draw a mark that
nobody needed. That is the safe way to be wrong. A test played three writers a key at a time, noted
what each really had, and tried the rule on every pair of characters. The old code failed its 102nd
script. The new passed 60,000, with no clash missed and no mark where there was none.

**A change that changes nothing.** Ana replaces a word and Ben cuts it. His delete finds only
tombstones on her laptop, so her page heard of no change and did not look there until it was
reloaded. A property test, which compares the scan with a full search, passed 300 runs and failed
when given 8,000. The replica now reports such a delete as a change of no characters.

## Fields

A field is replaced whole, so a clash there loses one side, which is worse than keeping both. The
first idea was to mark a field while its value is concurrent with another. But that mark would go as
soon as the winner typed one more letter, with the other headline still unread. So a value counts as
lost if **nobody had it on screen when they next set the field**. A field's stamp names the author
of the value that it replaces, so this needs no search. It stays marked until the user keeps one
value or the other.

## Making it cheap

The big story has over 200,000 pieces and 675 keys a second arriving. It is swept once, 2,048
characters a step, in slices of 4 ms; after that only the surroundings of each change are looked at.
Marks are pinned to characters' identities and not to positions, so nothing has to be moved when
text changes elsewhere, and those on screen are found by bisection.

**A wrong guess.** Who had seen what (see `twin.md`) had taken 20 ms on a generated story, which has
no concurrency. On the story that 150 real laptops type at once, the first question took **5.8 and
6.3 s in one task** (commit 09dde61, load average 87). Each burst compared each entry of its list of
unseen bursts with each entry of up to 17 others. Spreading one list over an array by author makes
that linear. It still comes to about 2 s of work under that load, but it is done in the same slices,
before the sweep. So the marks of the big story appear some seconds after it opens. An ordinary
story's take one slice.

## Who has checked it

Kept for each user in the browser, as the pairs of steps. "Mark all" is one step for each author,
however many marks there are. Sharing it between users would need a new kind of edit, and would let
one hasty click clear the desk's marks; it was not built. If the record is lost, the marks return.
