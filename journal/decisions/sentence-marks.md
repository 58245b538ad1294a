# Marking sentences that nobody has read

A sentence is marked while two of the changes that make its wording were made unaware of each other,
and nobody has checked it with both. Every other case (a change that came too soon, an undo, a moved
passage) is turned into such a pair, and a check is a replicated list of steps.

[Cards](cards.md) have since replaced this design.

## The problem

The [first review](merge-review.md) marked concurrent changes to one word, or to two words side by
side. Two editors, trying it as new users would, saved all of these with a count of 0:

| What they did | What was saved | Why it was missed |
| --- | --- | --- |
| One changed "said" to "denied", the other added "not" | The minister denied he would not resign | The changes were two words apart. |
| Both selected "12" and typed "14", a second apart | At least 1414 people died. | The first had arrived, so they were not concurrent. |
| One deleted three words offline, the other moved the paragraph | The three words, still there | A move makes new characters. |
| Both moved one paragraph | The paragraph, twice | The same. |
| One fixed a word, the other rewrote it, the first pressed undo | giltyinnocent | Not concurrent. |

"Checked" also stayed in one browser, so every colleague was warned again and would have learned to
ignore it.

## The rule

The *effects* on a sentence are the typing of its characters and the deletes within it. A delete at
its edge counts if, in the text that its author had, it took words of this sentence. So does an edit
[that moved its border for a colleague](../bugs/editor/merged-sentences-without-a-mark.md).

| Option | Why, or why not | Built |
| --- | --- | --- |
| Mark a sentence until some author has had all of it on screen while typing | The nearest to what we promise, and it needs no checks. But when two people type at once, the slower one's last key has seen everything, so the first row above would clear itself. | No |
| Mark every sentence that two people changed within a minute | Marks people who take turns, and misses an offline afternoon. | No |
| **Mark it if two effects were unaware of each other** | Stamps already say that, the same on every copy. | Yes |

Two kinds of pair are not marked, as before: the same cut made twice, and deleting what the other
never had. Two such deletes [are marked after all](../bugs/editor/two-passing-words-hid-a-wording.md) if nobody had the
sentence as it now reads.

The sentence rule is our own, about 40 lines. `Intl.Segmenter` differs between browsers and breaks
after "Mr.". In doubt it does not break, since a long sentence can only add a mark.

### Changes that had arrived

| Option | Why, or why not | Built |
| --- | --- | --- |
| Compare the stamps' times | Works for programs too. But a laptop whose clock is four seconds out is never, or always, too soon; and a time is that of a burst, up to 10 s old. It cannot see an undo. | No |
| Leave recent arrivals out of the stamp | A stamp also names third parties, who had seen them. | No |
| **The later author's page says so, in an annotation before the edit** | It alone knows when the change reached the screen, and that the edit is an undo. One form serves both. | Yes |

A change counts as too recent to have been read if it arrived within three seconds. That alone would
raise false alarms: fixing a word that a colleague has just written is a reaction, not a collision.
So the colleague's change must have revised words that were there, or have landed at a caret that
the user had already placed. A program reads nothing, so its edits make no such claim.

For a time, a selection whose words a colleague replaced held the new words, so that "14" was not
doubled. That [deleted words that nobody had chosen](../bugs/editor/selection-took-a-colleagues-words.md). Now
both stay, and are marked.

### Moves

| Option | Why, or why not | Built |
| --- | --- | --- |
| The page records each paste's source in an annotation | Exact, but blind to `put`, to Java laptops, and to a paste after a reload. | No |
| Mark the old place of any cut that holds a concurrent change | Marks a plain deletion, whose result somebody did see; and the wrong words are at the new place, which an excerpt may send. | No |
| Index every cut by its sentences | Pays for every cut in two million characters, though few matter. | No |
| **Look for a copy only of cut sentences in which people did not take turns** | The copy inherits the effects at the old place, and the ordinary rule does the rest. A mark also follows its sentence when that is moved, or cut and brought back by undo. | Yes |

### Too many moves

Following moves costs the square of their number, so it was bounded at 256 contested sentences for
each user. At first the rest were simply not followed. Of 300 moved sentences 44 then had no mark,
and after one such cut no later move of that user's was marked. Which were followed depended on what
a copy looked at first.

| Option | Why, or why not | Built |
| --- | --- | --- |
| Bound what each move carries, and not their number | Exact for any honest story, but each cut still searches all that its user has inserted. | No |
| Past the bound, mark all that the user inserts | Marks one person's typing, for having deleted a tally. | No |
| **Past the bound, follow none, and mark whatever has either end of a contested sentence** | A set of strings does not depend on the order of looking, and a search of it is linear in the sentence. | Yes |

A review of 19,200 overlapping cuts took 1.5 s (before: 1.3 s), in one run each.

## Checks

| Option | Why, or why not | Built |
| --- | --- | --- |
| A range of characters and the annotation's stamp | Others' stamps would then name the check, so their edits would wait for the check (see below). In a crowd a stamp is not exact. | No |
| A range and a version | Covers too much once a neighbouring sentence is joined to it, and stays behind in a move. | No |
| **The list of steps that were checked** | Covers exactly what the card showed, wherever it goes. A check that lists a step which does not exist counts for nothing. | Yes |

An editor's check is privileged, and a node refuses it from anybody else. But an author's steps
apply in order, so an editor who lost the role while offline would have had every later word stuck
behind her check. The node cannot take the bit off, since the same id would then have two contents.
So privileged annotations are made under a second author, with no stamp, on which nothing can
depend; a laptop without the role leaves them unsent. Each is also made as an ordinary check, which
stands.

## Stamps had to say more

With words as the unit, a stamp that under-reported cost a rare mark. With sentences it would mark
people who take turns.

- A run was not stamped again for 10 s. So if Ben put "URGENT: " before Ana's headline and she then
  typed on, she seemed not to have seen it. The page now stamps such a key if there is an unnamed
  change within 400 characters, unless it follows her last key within 250 ms, which is too quick to
  have read anything.
- Once any of a burst was named, no Java laptop ever named its end. Stamps in both languages now add
  such ends: at once among up to five people, and in a crowd when the burst is over.
- Past 512 unseen authors, the rest were taken as *seen*. They are now taken as unseen.

A Java laptop that types single characters on the end of its own run is still not stamped for 10 s,
so it can draw a mark that nobody needed.

## What the tests found

`clash-marks-model.test.ts` plays three writers and records what each really had, without reading
stamps. It tries every pair of characters in every sentence; it checks that a wording which was on
nobody's screen is marked; and it compares screens that followed the edits with one that opens the
story later.

- **A deleted sentence passed its clash to the next.** Deletes at a sentence's edge were grouped by
  author, so one word deleted from a sentence that somebody else then cut looked like the first word
  of the sentence after. Each delete is now read in the text that its author had.
- **A late paste was missed.** If the colleague's delete arrived between the cut and the paste, the
  paste had seen it, though the clipboard had not. The cut now stands for the copy.
- **Screens disagreed.** A look at a few sentences could see half of a cut, and what it learned was
  never taken back. A cut is now always read whole, and its moves are replaced.
- **A move rested on itself.** A copy can lie among the tombstones of its own original, and then the
  scan never ended. A move now inherits only from earlier ones.
- **A wrong model.** At first it required each *sentence* to have been a sentence on somebody's
  screen. Typing a letter before "Mr." ends a sentence there without changing a word of the next, so
  it now asks only that the wording was on a screen.

The five properties then passed 5,000 histories each.

## What trying to break it found

A second developer tried about 70 scenarios in browsers. These went wrong, and each now has a test.

| What happened | Why | Now |
| --- | --- | --- |
| "denied he would not resign" had no mark when both typed at once, a key every 300 ms. At 120 ms it had. | Each key arrived before the other's next, which was stamped as having seen it. | Nobody is taken to read between two letters of one word that are under a second apart. Raising the 250 ms for every key would mark quick turns (reasoned). |
| "would not not resign" had no mark. | One typed " not" before the space, and the other "not " after it, 0.7 s later. Only words right at the caret were too soon. | Those across one space are too. |
| "denied he would not resign" had no mark if "denied" arrived whole, just before the first key of " not". | Only the same words were too soon. | The first edit after placing the caret is too soon for the whole sentence, if that has changed since. Going on with one's own words is still taking turns. |
| Two people pressed "Keep one copy", and both copies went. | The copy that was kept depended on the order of arrival. | The authors' order decides. |
| Two people each removed a different copy of a passage. It was gone, with no mark. | No sentence was left to mark. | Removing the last copy also writes the one before it anew. A race now leaves one or two copies, marked. Allowing only one of the copies to be removed would take away the choice of place. |
| A reporter who typed on into a tunnel was not shown on her return. | Her keys were in the burst that she began online, so they had no time. | Losing the connection ends a burst. An edit with no stamp is also late 13 s after its author's last, which covers Java laptops. |
| Her second, shorter spell offline was not shown. | The first had been taken for her clock's error. | A clock is taken to be slow only when two arrivals agree. |
| "ana deleted most of the story", when she had only drafted and dropped a passage offline. | Deletes of characters that came in the same slice were counted. | They are not. |
| During a composition no colleague's edit arrived, however far away. | The node's echo of the composed letters waited, and all else behind it. | Only a new edit waits. |
| Typing over a very long text with highlights lost every key but the first. | The delete left all the highlights on one spot, each inside the last, and the stack overflowed. | Highlights of one kind never overlap. |
| "Mass. Gen. Hospital" and "Pty. Ltd." ended sentences. | They were not on the list. | They are, the states only with a capital. |

Left as they are: two people who both keep a wording that brings words back get those words twice,
marked; and the notice of a wipe stays after an undo or a paste has brought the words back.

## A composition

CodeMirror keeps an input method alive only if the text node that it composes in is untouched. We
had been told that only a colleague's key *at* the composition broke it. In Chromium a key just
before it, just after it, or in the middle of its line each left "つな" in the story. Changing that
node by hand would need CodeMirror's private parts, and was not built. An edit that would land in
the node now waits until the composition ends.

## Cost

`./quillhouse bench browser --nodes 3 --runs 1 --seconds 20`, old and new side by side, while other
work held the machine at a load of 60 to 90 on 32 cores. So the times are noisy, and CPU time is the
better guide. It is that of the page's main thread for 200 keys among 150 typists, and includes the
first sweep of two million characters.

| Version | Old, CPU s | New, CPU s | Old, p99 ms | New, p99 ms |
| --- | --: | --: | --: | --: |
| As first written | 6.0 | 9.5 | 34 | 39 |
| The sweep comes before changes, and a user's inserts are kept for searching | 7.2 | 10.5 | 33 | 38 |
| Changes gather for 20 times as long as the last lot took, up to 2 s | 6.5 | 8.0 | 35 | 39 |
| No work for 24 ms after the user's key | 7.0 | 8.5 | 30 | 32 |
| The same again, at a load of 41 | 6.8 | 8.2 | 29 | 29 |

The first version looked cheaper than the second only because its sweep never finished: it showed
1,258 marks of about 3,800. In the last run the worst key during the merge took 32 ms (old: 29), and
a first open 1,247 ms (old: 1,256). **Neither version met the target for opening in any of these
runs, and the new one met that for p99 only in the last.**

A story with no sentence ends is one sentence, and looking at it whole for each key would take most
of a second (reasoned, not run). So a sentence is cut into overlapping parts where it has 4,096
characters on each side, at spaces chosen by a hash of what precedes them, which every copy finds
alike. With the story as one paragraph and no stops, the page took 13.1 s of CPU (old: 11.8 s), and
p99 was 61 ms (old: 100 ms), in one run each: both missed.
