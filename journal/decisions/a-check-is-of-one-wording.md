# A check is of one wording

Keep writes an annotation of its own, and a check of that card then counts only if it lists that Keep and every check that does not. So a check and a Keep that cross leave the card open, until somebody who has seen both checks it.

## The problem

A check lists the steps that met, and says nothing of how the sentence read. Dan pressed Checked on a merged sentence that was right, while Eve kept the other wording. The toll went back to 12, "checked" by Dan, with no card.

## Options

| Option | Result |
| --- | --- |
| A check holds a hash of the sentence | Not built. Every later edit would reopen the card, and a check is meant to outlast edits that are made in turn. |
| A check lapses with any edit that was unaware of it | Not built. Annotations have no causal stamp, and giving them one makes others' edits wait for them. |
| The Keep and the other checks become steps that a check must list | **Chosen.** A check already lists steps, and annotations are steps. Only the Keep's annotation is new. |

It serves cards on fields and links too, where "Use this instead" is the Keep. A check that was made before a Keep, in turn, is no longer shown as a check of the new wording.

## What it costs

A card that an editor has closed is now looked at again whenever its writers' steps are checked. With no Keep on a card that is one empty filter.
A Keep of release 0.3.0 wrote no such annotation, so its card stays as it was. An edit by hand that crosses a check is an ordinary later edit, and opens nothing.
