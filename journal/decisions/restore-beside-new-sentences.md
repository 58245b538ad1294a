# Restore selection never deletes a wholly new sentence

A restored passage takes out the words that were typed in its own sentences, and returns beside any
sentence that is wholly new. This replaces a confirmation that came only past 200 characters.

## The problem

An editor deleted a paragraph, and a reporter wrote two new ones there. Restoring the old one deleted
both, and told nobody. Yet "12" that became "14" must come back as "12", and not as "1412".

## Options

| Keep the new words if | Why not |
| --- | --- |
| They are many | That was the old rule. Two short paragraphs are under any threshold. |
| Their writer did not delete the old ones | A reporter who cuts a paragraph, and later writes there, would lose that. |
| They were not typed in the same burst as the delete | A rewrite that takes 11 s would be half removed. |
| They are a whole paragraph | The same loss happens with sentences. |
| They are a whole sentence | **Chosen.** |

The review's rule finds the sentences. The price is that a sentence which was retyped from end to end now
stands beside the old one, and the user deletes one of them. That error is on screen, and the other was
not. Restore this version is still exact.

## What failed

The first version gave returning words only the separators that they had in the old text. The random
test, which works out from the splices alone which paragraphs are new, found after 487 cases that words
from the middle of a sentence were then glued to a new paragraph. They now take that paragraph's own line
break, and 60,000 cases pass. The same test fails the old rule at its second case.

`Intl.Segmenter` found the sentences at first. It takes "Mr." and "Gov." for whole ones, so restoring "Kim" over
"Lt. Gov. Dan Ray" gave "Kim Gov.". The review's rule errs the other way: a new sentence that follows "U.S." on
the same line counts as part of the old one, and is removed if the restored passage spans it.

## A stop that may or may not end a sentence

No rule can tell "the U.S. Talks failed" from "the U.S. Senate voted", and either guess is wrong somewhere. Breaking at every doubtful
stop turns "Lt. Gov. Dan Ray and Sen. Bob" into a sentence that stays. Breaking only where old text meets new still loses "Talks failed." if "U.S." is new too.
So the restore is now worked out under both readings. Where they differ, it quotes the words and asks, and Escape keeps them.
A lone "Dr." is no sentence under either reading, so the four cases above ask nothing.
