# A sign-off that sends only what was meant

The dialog shows the words as a customer's system will read them, and where either guess could put
wrong words on the wire it has no default. An unfinished embargo is stored in the story like any
other value, so that it blocks every editor.

## The problem

A new user's trial and a security review got each of these onto the wire, with no warning.

| What the editor did | What went out |
| --- | --- |
| Typed an embargo and left out AM or PM | The story, at once |
| Corrected a figure in a 39-character excerpt | The whole story, with the notes under it |
| Pressed the main button again, and then killed that item | A second item; the first, with the wrong toll, stayed live |
| Approved "Smith bribed Jones" | "Jones bribed Smith", among direction controls |

Options that have no figure below were compared by reasoning.

## An unfinished embargo

A browser reports half a date as no date, and sends no event until it is whole.

| Option | Why, or why not |
| --- | --- |
| Block the sign-off in that page | The reporter types the embargo, and an editor on another laptop signs off. |
| Guess the missing parts | AM for PM is twelve hours early. |
| **Store `unfinished`, with the time that it had before** | Chosen. Nodes already refuse an embargo that is not a time, so it also binds scripts, and outlives the page. |

The dialog's words stand still while others type. That would have let it drop an embargo that a
colleague set meanwhile, so a changed embargo stops the send.

## Invisible characters

| Option | Why, or why not |
| --- | --- |
| Strip them | Persian needs its joiners, and Hebrew its direction marks. The words would also differ from those approved. |
| Ask about every one | An Arabic desk would tick the box on every story, and stop reading it. |
| Allow them on any line with a right-to-left letter | One Hebrew letter would excuse an attack on an English sentence. |
| **Judge each by its neighbours** | Chosen. A direction mark is honest beside right-to-left words, and never inside a number. An override never is. |

Each is drawn as a badge *in its place*, so it no longer moves the words around it. Two million
Latin characters take 12 ms to check. The first version took 16.7 s on a million direction marks,
which any reporter could have typed. After 20,000 the rest are now shown without being judged, and
that text takes 0.6 s.

The rule was tried on 16 honest samples and 14 dishonest ones, all our own, and on no real Arabic or
Hebrew copy.

## An excerpt as it now reads

| Option | Why, or why not |
| --- | --- |
| Search for the old words | They are exactly what has been changed. |
| From its first character to its last | Replacing the 12 of "12 dead" types outside those, and " dead" would be offered. |
| All between the characters that were left out | The last excerpt of a live story would take in every page typed since. |
| **From first to last, widened to the ends of those lines, but never over a character that was left out** | Chosen. The node records those four identities in the sign-off. |

## What has changed

Struck-out words are listed beside the text and never in it, so the text is exactly what will go.
The comparison is jsdiff's. On 1.9 million characters with 100 changed words, comparing by words
took 450 to 480 ms. By lines first, and then by words within them, it took about 50 ms. After 400 ms
whatever is left is shown as replaced whole. Times are from Node.js on a busy machine.

## No default

| Case | Why neither answer is safe |
| --- | --- |
| A selection that is not whole sentences or lines | It may be a stray word, or the only part that is fit to send. |
| A kill of a story with other live items | Leaving one out leaves the error on the wire. Taking all may kill a day's excerpts, for good. |
| An excerpt whose characters are gone | Anything else is a different item. |
