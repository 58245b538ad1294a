# Formatting is marks on characters, stored as changes to one field

A mark names its first and last characters, may grow up to the next line break, and loses to any later mark that covers the same place.
It is an ordinary change to the field `¶`, so no codec, checksum or replication rule changed, and a node's keystroke runs none of it.

## The problem

A journalist could not make a subhead, an italic title or a link, and a pasted table could not be read. Markdown had been tried: two people's
italics on one word merged into `**bold**`. The rule had to give the same HTML in Java and TypeScript, leave every promise about the plain text alone, and cost a key nothing.

## Where a mark is stored

| Option | Result |
| --- | --- |
| An annotation | It has no stamp, so "take the bold off" could not be ordered after the bold that it had seen. |
| A new edit kind, sharing the field's header | Not built. It touches about twenty switches in two languages, on the path of every key, to save about 35 of a mark's 50 bytes. |
| A value of one field | **Chosen.** A field's stamp already names the winner, so a new mark is later than all that its author has. |

The price is that a mark can arrive before a character that it names. It does nothing until then, which is the same on every copy.

## Where a paragraph's style lives

These were tried on paper, against what scripts and offline colleagues really do.

| Option | What breaks it |
| --- | --- |
| On the line break before the paragraph | A live blog's robot puts "New entry¶" at the top, and takes the subhead from the words that had it. |
| On the line break after it | The same when a paragraph is appended, and the last paragraph has no line break. |
| On its characters, without growth | An item is marked at its first key. A PUT that changes its first word makes it plain. |
| On its characters, growing to the next character, as Peritext's bold does | At the end of the story there is none, so all that anybody appends is a subhead. Peritext's bold has that fault too. |
| The same, stopped at the first visible line break | Deleting "Subhead¶" makes the next paragraph a subhead. |
| The same, stopped at the first line break **deleted or not** | **Chosen**, and for bold and italic too. So there is one kind of mark. |

A superscript does not grow, or a colleague's " litres" would be raised after "10⁶".

An empty paragraph has no characters, so the editor keeps its style at the caret until the first key. For everything else that users expect,
such as Enter in a list, typing over a link, a paste or an undo, the editor works out what the touched range should look like, compares, and marks the difference.
Most keys need no mark.

## Reading it at each key

A key needs the styles of one screen: about 60 runs, each three look-ups in the piece tree. That is the floor.

| Index | Result |
| --- | --- |
| Place every mark, as Java does for one whole answer | O(marks) for each key |
| An interval tree of marks | A robot that marks one row all night leaves 30,000 marks under it, all of which a key would visit. |
| Segments between characters, each with its latest mark | **Chosen.** Covered marks are gone from it, and deleted ones are skipped by bisection. A test holds a key to 25 look-ups among 5,000 marks. |

A line break shortens a mark after it was laid down, and uncovers older ones. Keeping a stack of marks in each segment was quadratic for that
robot. Each mark instead remembers those that it hides where it may have grown, and lays them down again if it shrinks. That happens when a reader looks, not when the key is typed.

These are CPU times in Node, for 2 million characters in 166,000 scattered bursts, with 20,000 random marks. The machine's load was about 150, so they are rough.

| Work | No marks | Marks | Marks, placing each character once and not twice |
| --- | --: | --: | --: |
| A key, and the styles of 3,000 characters, µs | 4 | 74 to 92 | 49 to 51 |
| Reading all marks when the story opens, ms | 0 | 554 to 671 | 364 to 467 |
| The whole HTML, ms | | 293 | 308 |

So a key is not slowed, but **opening such a story is**, by a large part of its one second. Half of that is placing 55,000 characters in the piece tree, one cache miss at a time.
One walk of the tree could place them all, as Java does, but they are now [read after the story is shown](opening-a-formatted-story.md). `bench browser` now has these marks, and `--marks 0` leaves them out. It has been run once, at a scale of 0.1 and a load of 220.
Every copy was equal, and it **missed** every target: 2,720 ms to open, and a p99 of 267 ms from key to paint. Its own keys were 55 ms late, so that run is void as a timing.

## Facts in plain text

Customers still get plain text, so a paste uses a mark only where the text is true without it. "10⁶" stays in raised figures, and "4th" gets a superscript.
A list that is not numbered 1, 2, 3 keeps its numbers as text. One whose numbers the clipboard cannot prove gets bullets, since a browser copies items 4 to 6 as 1 to 3.
An excerpt that cuts a list says `start`.

## Checks

A naive model applies the rule one character and one mark at a time. The browser's index agreed with it in 4,000 random stories of three writers, with forged marks, while
only random paragraphs were looked at. Java gave the same edits and HTML after every move of 150 more.

## What failed, and wrong guesses

- I meant to keep deleted words' formatting by position in CodeMirror's undo history. It maps an effect's positions as if they were before the undo, but joins steps as if they were after it. So cuts are found by their first character's id.
- Undoing five Deletes across a paragraph's start lost its subhead, because the last cut no longer knew it. The cut that had the line break decides.
- Undoing a restored version left a bullet plain: the rule "a paragraph keeps its style" undid the patch in the same step.
- I blamed the diff when a PUT's new line became a bullet. It was the rule: the list had once covered the paragraph above too, so the new line lay inside that old mark. The editor corrects this as one types, and a script does not.
- On a phone, sharing a row by the cells' lengths broke "Dead" in two beside a long note. A column now counts for at most 20 characters.
- The toolbar was at first one stop for Tab, with arrows inside it. That failed the test that Tab reaches every control, which I had not run before landing.

## A second person's try at breaking it

Fifteen clipboards were pasted in Chromium against three real nodes. They were written from knowledge of what Word, Excel, Google Docs, Sheets and LibreOffice
put there, and not captured from those programs.

| Steps | Result | Now |
| --- | --- | --- |
| A spreadsheet's cell with a line break, which its plain text puts in quotes | The row broke in two, so **a figure stood beside half a label**, with a warning. | The quotes go if the text then has just the HTML's letters. |
| A table with an empty row, or Docs' empty cells | Several tables, whose columns did not line up | One table |
| Word wraps a line inside `mso-list:Ignore` | That item left the list, as "2.⇥Second". | It is an item. |
| Enter at the start of an item, Up, and type | The new item was plain, and the list began again at 1. | An item that you left empty gets its style when the caret is back. |
| Shift+Tab in a table | The focus left the text. | The cell before |

These stay as they are. A word with a footnote's mark that only the HTML has loses its bold, with a warning. Nested lists are flattened, or keep their numbers as text.
A numbered list that is copied alone from Docs gets bullets and a warning, since its first number cannot be proved.
