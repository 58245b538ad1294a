# How the dialog knows what a sign-off repeats

The dialog follows each item's words by their characters, and knows killed items by their sentences too. It asks that one record for every choice, whichever button opened it.

## The problem

The warning of repeated words belonged to takes. Testers sent killed words again through a separate item and through an update.

## The options

| Option | What it finds | What it misses or costs | Kept? |
| --- | --- | --- | --- |
| Run the takes' comparison for every choice | Takes, through edits and moves | A whole story has no anchors, so it is never named | As one part |
| A whole story's characters are those of its recorded version | The same for whole stories, with no request | A version of over about 70 authors is recorded only as a hash | Yes |
| Take all the text for sent where the version is a hash | Everything | Every later take of a busy story has a false warning, which teaches editors to tick it | No |
| Compare by a diff of words | Edited sentences | Moves, and all that is left after its time limit | No |
| Compare by whole sentences | Words that were typed again or pasted as plain text, and those of an archived story | One request for each item, and a sentence in which one letter has changed | Only for killed items, and for those whose characters cannot be found |

Sentences are compared without capitals and stops, and a killed item's headline counts as one. Our first version compared headlines only with headlines, so a tester sent a killed flash again in the body.

Every version of a killed item is compared, and a sentence counts whatever its length. Only two short pieces that may both be halves of sentences, such as "But Mr.", do not match.

Texts are fetched once for each tab, four at a time, and the dialog waits for them for at most 2 s. It names the items that it could not compare, and asks for a confirmation.
A story with no killed item and no archived predecessor usually needs no request.

## What it costs editors

With a killed whole story, the comparison takes 2 ms for 4,000 characters and 0.7 s for 2 million, in Node.js on a crowded machine.
A separate item of words that are out, and an update with a new headline or urgency, each need one more tick. We considered asking only once for each pair of items. But a correction of one of the two is just when the other must be named.

## What is left

A killed sentence that is both retyped and changed is not recognised. Nor does the node check any of this for scripts.
