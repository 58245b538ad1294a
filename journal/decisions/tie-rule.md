# The tie rule: own-first Fugue

We order concurrent inserts by Fugue, changed so that a character typed after one's own always comes
first among its siblings. It is the only rule of six that never split a run typed forward, and its
price is that a run typed backward by two people in turns can be split.

## The problem

A run that one person types forward must never be split by another's concurrent insert into the same
gap. Papers on interleaving prove this for runs that are *wholly* concurrent. A live desk is not
like that. Ana has typed `Hel`; Ben sees it and types `!` after it while `lo` is still on its way.
Now `l` and `!` are siblings, and whichever has the lower id goes first: half the time, `Hel!lo`. On
a line of election results that many are typing into, this is the usual case, not a corner.

So we stated the promise in a form that a machine can search: *two characters that an author typed
one after the other are never separated by text from anyone who had not yet received the second.*

## Options

Earlier trials, before this code, searched every history of three authors and up to five edits
(661,449 as they counted them). Their source is in commit 6b33ef3, under
`trials/earlier/tie-rule`, where `node brute.js 5 fugue ownFirst` repeats two of these rows.

| Rule | Histories that split a run |
| --- | --: |
| RGA | 39,879 |
| Fugue | 38,281 |
| FugueMax | 38,755 |
| Fugue, where a direct continuation sorts first (the first guess) | 5,755 |
| The same, with the continuation forced to be a right child | 3,443 |
| Own-first Fugue | 0 |

Own-first Fugue changes Fugue in two places. A character typed after the author's own is always its
right child, even if it has some (R1). Such children come before all others, newest first (R2). Then
all that can lie between `a` and its own child `c` is `c`'s left subtree and newer own children of
`a`, and whoever wrote any of those had `c`.

## What we measured on this code

`NoInterleavingTest` is a new search, run against the shipped `Replica` and not a model. It counts
every prefix and every naming of the authors, so its totals differ from those above.

| Rule | Edits | Histories | Split |
| --- | --: | --: | --: |
| Plain Fugue, swapped into the naive model | up to 5 | 1,104,909 | 31,348 |
| Shipped | up to 5 | 1,104,909 | 0 |
| Shipped (`-Dedits=6`, five minutes) | up to 6 | 73,984,722 | 0 |

The first two run in every build, so the search is seen to be able to fail. The replica also gets
the same text as an independent implementation in 300 recorded cases, and replays four public
editing traces, one of them concurrent.

## The price, and a gain we did not expect

A *backward* run that is handed between two authors, right after a character of one of them, can be
split: 22% of such trials in the earlier work, where Fugue splits none. One author's backward runs
stay whole. Nobody on a desk types a word backward in turns with a colleague, so we took the trade.

The rule is also the cheap one. An author's steps apply in order, so a new own child is always the
newest, and goes straight after its parent with no look at any sibling. And to type on, a replica
need not look at the text at all: the parent is the last character typed.
