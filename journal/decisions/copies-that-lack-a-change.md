# Finding a copy that lacks a colleague's change

When somebody deletes whole sentences, the page rebuilds their earlier wordings and looks for one among the pastes since. If a standing copy has one, the delete claims the colleagues' later changes as unseen, and the usual card opens.

## The problem

A move by copy, paste and delete loses a correction that reaches the original in between. Nobody is unaware of anything, so the review's rule does not apply.

## The options

| Option | Why not, or what it costs |
| --- | --- |
| Remember the paste in the tab | It misses a reload, a paste as plain text, and a delete by somebody else. |
| Note each copy of standing words in the story | Comments follow those notes, so tabs of 0.4.0 would move them to the copy. A paste as plain text has no token. |
| Search the present text for the old wording | It misses a copy whose sentence has since been reworded. |
| **Search the history's pastes for the old wording** | A delete of whole sentences that colleagues have changed reads all that was typed after them. |

The claim is stored as a "too-soon" one with a flag, so tabs of 0.4.0 have the same card, with another explanation.

## Wrong guesses

We first compared only sentences, which misses an added or deleted sentence, so whole lines are compared too. We then took a copy to be right if it had the present wording. But after a sentence is deleted, the old copy has that too. If it has both wordings, the longer decides.

Our first version compared every changed sentence with every paste that had its old wording, which took two minutes to delete half of a story whose lines repeat. A wording is dropped once it is found, and pastes are searched before they are split.

## The cost

Measured in Node.js on a crowded machine, in stories in which every line was pasted and then changed five times. Release 0.4.0 did none of this work.

| Delete | In 4,000 characters (ms) | In 2 million (ms) |
| --- | --: | --: |
| A word | 0.3 | 0.1 |
| The third paragraph | 7 | 131 |
| Half of the story | 12 | 2,147 |

## What is left

It tries a passage's last 16 changes. A delete by single keys, or of part of a sentence, is not compared, and nor is a script's.
