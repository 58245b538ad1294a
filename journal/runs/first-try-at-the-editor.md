# A first try at breaking the editor

A tester who wrote none of it tried the cards, the page's fixes and the browser's storage once, in 36 scripted scenes.
Four wrong answers were found and fixed; no card was missed, no wording was wrong, and the storage lost nothing.

The scenes ran at 1a88519f, in Chromium against three real nodes. Their results and some screenshots were read by a model.

## What broke

Each has a test that failed before its fix.

| Scene | What happened | The rule now |
| --- | --- | --- |
| A colleague keeps "14" of "1415" while a sign-off's box is open | The box quoted "14 people died." under "In these words", and would have sent "1415". A card that opened later also quoted words that would not go. | Quotations are taken when the box opens. A later card is marked as new. |
| Restore selection, after "Kim" became "Lt. Gov. Dan Ray", or "He" became "Mr. Lee" | "Kim Gov.", and "Mr. He denied it." | [History uses the review's sentences](../decisions/restore-beside-new-sentences.md). |
| Copy a part of a numbered list | Items 3 and 4 became "1." and "2.", item 7 became "5.", and a countdown's 4 and 3 became "2." and "1.". | [A number is written only if the copy proves it](../decisions/pastes.md). |
| Correct a name, type a byline, let a colleague replace it, and undo once | The correction was undone. | [That undo changes nothing](../decisions/undo-order.md), as in a text. |

## What held

- **Cards.** A moved quote against a typed "not", and against a deleted one. Three writers, one of whom split the sentence,
  then Keep, undo and redo. Two editors who keep different wordings at once. A reporter's Keep, as the editor sees it, and its
  undo. Two sentences in one gap. The headline. Three people in the dateline. An undone move whose copy had been corrected.
  A paste over everything. Arabic. A PUT that reorders rows, and two PUTs in a row, under an offline reporter. A card that opens during a sign-off.
- **The page.** Undo and redo across the body, headline, byline and note while a colleague types. Embargoes that were set or cleared
  offline, also after a reload and in a new browser. A hold against a kill, and against a hold. Double clicks on a kill and on
  Replace all. `$&`, backslashes, "ß" and ligatures in Replace all.
- **Storage.** Four tabs typed offline while one was frozen and one killed; then the rest were killed, and a new tab had every key.
  A tab that froze just after a paste kept it through a sign-out and another user's sign-in. Three tabs of a18607f3 stayed open through
  an upgrade: they were told to update, and their unsent edits were saved, even those typed after another tab had upgraded
  the storage. Three tabs (typing, frozen and killed) went through a restore, and brought back a colleague's words too.

## Seen, and left

- Keep gives exactly one writer's wording, so it also removes what a third person has since typed in those sentences,
  knowing of both changes. The card's passage shows those words, but does not name their writer.
- While a frozen old tab blocks the storage's upgrade, the new tab shows the story without the unsent edits. It says "Saved",
  beside an alarm that its storage does not answer. The edits came back when the old tab woke.
- After another tab's upgrade, an old tab says that its edits are "in this tab only", though they are saved.
- A user who brings forward their own embargo, to a time still to come, causes no warning. That looks like typing one time.
- Once, two colleagues still counted a card 1.5 s after an editor's Keep, on overloaded processors. It was not watched for longer,
  and did not happen in a second run.

## Not tried

Firefox, input methods, the npm client, sign-in providers, dropped files, the Cluster page, and a cloned laptop's rebase with several tabs.
