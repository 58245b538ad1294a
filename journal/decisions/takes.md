# Takes

A take is an item whose first release was an excerpt. Its number is one of its signed fields, chosen in the ledger's turn that accepts it.

## The problem

Three excerpts of a live story went out with one headline and no number. Nothing on the page said which words had gone, or that some had changed since.

## The number

| Option | Verdict |
| --- | --- |
| Count the earlier excerpts whenever an item is rendered | Not built. A restore that lost one would renumber the others, and a customer must always get the same bytes. |
| A new member of the record | Not built. It would be a new stored format, and older nodes would render the item without it. |
| **A field, `take`, set in the ledger's turn** | Built. Later revisions inherit it. |

After a loss the ledger cannot know which numbers went out, so they jump, as revisions do. Only a story that was begun before the loss jumps.

## Two editors, one take

Both see take 2 as the last, and both send what follows it. The request names the last take that its editor saw, and the ledger refuses the second.
Whether two takes share words is asked only by the page. A script may well mean to repeat some.

## The margin

"Changed since sent" is worked out on a timer after the typing, and never in a key's turn. The sign-off's dialog now loads by itself, which took the editor's script from 602 to 591 kB.

## Not done

Nobody but its author has covered a live event with it. A take's sign-off was not timed against a plain one.
