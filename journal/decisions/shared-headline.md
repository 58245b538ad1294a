# The headline is shared text

The headline and the note to editors are CRDT text, each under a root of its own in the story's one
history. All three texts live in one piece tree, body first, and a piece's left depth says which
text it is in, so the body pays nothing that we could measure.

## The problem

A headline was a field: every key sent the whole new value, and the latest value won. Somebody
trying the editor as a new user found three wrong answers, each "Saved".

| What two people did | What was saved |
| --- | --- |
| Ben typed "URGENT: " at the start. After it had arrived, Ana typed " dead" at her caret, at the end. | `URGENT: Train derails near P deadorto, 12` |
| One typed ", officials say" while the other was typing. | `ls sayaciff` |
| A reporter changed the headline offline, and the desk changed it later. | The reporter's older one |

Moving the caret through the change would have fixed only the first.
[edit-format.md](edit-format.md) says why the answer is a root for each text, and not a story for
each or marker characters in the body. This entry is about the rest. Only the chosen options were
built; the others were reasoned.

## Which text is a character in?

Only an insert at a root names its text. But a replica must know the text of every edit that it
applies, to tell the right editor, and one delete can hit several texts, because an author's steps
are numbered straight through.

| Option | Why not, or why |
| --- | --- |
| A piece tree for each text | Every edit needs a look-up to choose the tree before the look-up in the tree, or a tag on each span. Three trees also triple the smallest story's. |
| One tree, and compare a position with the body's length | Deleted characters take no room, so at a boundary a position is in two texts. Visible separators fix that, but give every text but the first an offset that leaks into callers. |
| **One tree, and start each root's left depth at a multiple of 2^28** | Chosen. Pieces already carry their depths, and the ordering rules only compare depths within one text. Finding a piece's text is then one bit shift of its depth. |

The body comes first, so its positions need no offset, and the short cuts for typing (`RunAtCaret`,
`PendingRuns`) serve the body alone and did not change.

Replaying the `automerge-paper` trace (259,778 edits), before and after 651c702. Each figure is the
best of three processes, each of which took its best of 60 rounds in Java and 12 in Node. Java's are
the thread's CPU time. The machine was overloaded, and Node's wall times varied by 40% between
processes.

| Milliseconds | Before | After |
| --- | --: | --: |
| Java, typing | 13.2 | 12.9 |
| Java, applying with a listener | 28.3 | 28.8 |
| Java, reading the text off the history | 1.56 | 1.58 |
| TypeScript, typing | 169 | 179 |
| TypeScript, applying with changes | 81 | 86 |

The body's edits have the same bytes and checksums as before, and the old golden files pass
unchanged.

## On the page

| Option | Why not, or why |
| --- | --- |
| A `textarea`, with its changes worked out by comparing values | Setting its value ends an input method's composition and the browser's undo. It cannot draw a colleague's caret or a review mark. |
| **A small CodeMirror view on the same `StoryBinding`** | Chosen. `story.section("headline")` is a `Story` whose positions are the headline's, so the binding, the carets, undo and the author colours run on it unchanged. |

Reading the headline needs the story in order, and a story that is put in order in the middle of its
download must then be kept in order edit by edit. So the window's title and the list of this
laptop's stories leave the headline alone until the download is over.

## For scripts and the wire

To a script and to a wire client the two are still fields, named `headline` and `note`. Setting one
deletes the words that the laptop has and types the new ones, as one edit. It does not keep a common
beginning, as a diff would: two scripts that changed "12" to "20" and to "30" would then give
"2030", where now they give two whole headlines side by side.

That made the fault run's check exact. Its values are all different, so a headline must be a row of
whole values: those that were saved and that no other change had seen. `HeadlineAndNoteCheck` holds
every read to that.

An old field edit named `headline` or `note` is still valid, and is ignored. Showing it when the
text is empty would let a hostile laptop put words on the wire that no editor draws. Nothing has
been released, so there are no such stories to carry over.

## Limits on length

A node keeps no order of the text, so it cannot refuse the edit that makes a headline too long, and
two honest edits can do that by merging. So the limits are at the edges, and none cuts in silence.

| Where | What it does |
| --- | --- |
| The editor | Refuses, with a message, an edit that lengthens a headline past 300 characters or a note past 4,000. It always takes one that shortens. |
| The page | Gives the headline at most half the screen, and draws only that part. |
| A node | Reads at most 16,384 characters, in the same walk as the body. It refuses a sign-off over 4,000, or with a line break in the headline. |
| The desk | Shows three lines. |

A browser test sends a headline of 1,050,000 characters, and checks the page, the desk and the
sign-off.

## Restoring from History

History shows a version together with the words that it struck out. Restoring took all that was
selected, so "12" changed to "14" came back as "1412". Now the struck-out words are skipped, and
"Restore this version" deletes every character that the version did not have, in all three texts, as
one edit.

A passage has the same trap at its ends: the "14" that replaced a selected "12" stands outside it.
So if an end of the passage has been deleted, the text that has come between it and its neighbour is
cut too. Our first rule cut only up to the nearest line break, to spare paragraphs that were typed
on from the correction. It assumed that a replacement follows the characters that it replaces. It
comes before them, and the first example gave "Dead: 14", a line break and "12". No rule can tell a
replacement from new copy typed in the same gap, so now all of it is cut, and the dialog asks first
if that is over 200 characters more than the passage.

## Firefox

We tried to run the Playwright tests unchanged in Debian's Firefox ESR 153, through Playwright
1.66's WebDriver BiDi channel. It starts, but every new context sends
`emulation.setMediaFeaturesOverride`, which that Firefox does not know. So a few longer tests drive
it with puppeteer-core, against a colleague in Chromium. That adds 78 packages for development.
