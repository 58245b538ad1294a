# A suggestion is a comment, and accepting it is a script's write

A suggestion is a comment thread that says which part of its quote to replace, so its words are in no text. A node accepts it in a turn of the
story's write ledger, and does nothing if the story already has the record of that.

## The problem

A sub-editor could only overwrite a reporter's quote or comment on it. Proposed words must never go out by accident, and two people who accept at once must not double them.

## Options

| Where the words are | Result |
| --- | --- |
| In the text, under a mark | Typing is the usual editing, but every reader of the text, in two languages, must leave them out. One that forgets publishes them. |
| In an annotation | **Chosen.** Replies, rejecting, limits and a cloned laptop's rebase all came with comments. |

| Accepting once | Result |
| --- | --- |
| The laptop makes the edit | It works offline, and two accepts give "1313". |
| A node makes it under an author derived from the suggestion | Two nodes must make the very same steps, or they dispute an id. So its stamp cannot say who accepted, or what they had seen. |
| A turn in the ledger that PUT and PATCH use | **Chosen.** It needed no new agreement. It is planned on the accepter's version, so a change that it meets opens a card. |

A suggestion's passage is the whole words that it touches, and a space each way. With only its own characters, "12" to "13" would still fit after a colleague made
it "120". With the whole sentence, accepting one suggestion would spoil every other in it.

| Saving what is being typed | Result |
| --- | --- |
| When the caret leaves | A closed lid loses it. |
| A new suggestion after each pause | Accepting the first half spoils the second. |
| Each second, withdrawing the one before | **Chosen.** A minute's typing stores about 60 annotations of 300 bytes. A crash loses at most a second. |

## What is worse

An input method must own the letters that it is composing, and the editor throws away every change in this mode. So it composes in a box above the text.
That has been tried only with Chromium's simulated input method. The caret cannot move inside suggested words, and an acceptance is not in the accepter's undo history.

## Who may say that it was accepted

The node writes an "accept" annotation and a record beside the change. A program with a reporter's token could write either without the change.
The first closed the thread as accepted, so the sign-off no longer listed it. The second made every later Accept answer "done already".

| Option | Result |
| --- | --- |
| Nodes refuse both from laptops | Not built. They have the accepter's name, so after a restore without receipts the accepter's laptop offers them as its own, and would be refused for ever. |
| The node signs them | Not built. Browsers would need a public key, and a restored cluster has another. |
| Readers check the claim | **Chosen.** It counts if its author typed exactly the new words and deleted exactly the old ones, in the passage. |

A program can still make the change a letter off within the passage, or undo it afterwards. So can any reporter, and History has both under their name.
Reading this code also showed that the index took an acceptance for a reply, so the story stayed under the suggester's "For me" for ever.

## The click that sent nothing

A browser test failed once, under load, because a click on Accept made no request. The first guess was a panel redrawn under the pointer, but nothing
redraws that card in that test. Logging the page's state on three healthy nodes showed a likelier cause: a laptop moves to a nearer home 1 to 2 s after it opens a
story, and is not live meanwhile (38 ms on a quiet machine). Accept refused at once unless it was. It now always asks. The failure itself was not seen again.

The first guess was a real fault too, in every panel. If a colleague's hand-in redrew a button between down and up, or their resolve moved it, the click was lost.

| Option | Result |
| --- | --- |
| Redraw nothing while a button is down | Code that draws and then focuses would break, and a lost release would freeze the page. |
| Click the old button, though it has left the page | Review's buttons look their card up when pressed, and one that has left the page escapes their reading delay. |
| Click an identical button that is now under the pointer | A suggestion that is still being typed gets a new card each second, so this would accept words that nobody had read. |
| Click the same control if it has moved, or its twin if all that was removed with it came back identical | **Chosen**, as one listener for the whole page. |

## A second person's try at breaking it

In Chromium against three real nodes, on a desktop and a phone's viewport, online and off.

| Steps | Result | Now |
| --- | --- | --- |
| Suggest "not " and leave the caret there. A colleague accepts. Type "very ", and they accept that. | **"not very not guilty".** The draft still held the accepted words, and showed them twice. | Accepted words leave the draft, whichever of its saves was accepted. |
| Accept two saves of one draft at the very end of the story (found by reading) | Both fit, since no character follows the passage. | A change at an end of the story fits only while it is still there. |
| Suggest "not " before "guilty", and "liable" for it | Accepting either made the other stale. | One user's suggestions in the same words become one. |
| Go back to a suggestion, and press Backspace | A second suggestion lay over the first. | It goes on with the first. |
| Reload | Suggest was off, so the next key changed the text. | The mode is kept with the tab's history entry. |
| Ctrl+Backspace; Redo | One letter went. Redo did not know suggestions. | A word goes. Redo makes it again. |

Two users' suggestions in one word still spoil each other, and say so. Suggesting offline, and accepting on a phone, worked at once.

A third person looked at the screenshots. A struck-out 12 and its 13 touched, and read as 1213, so there is now a sliver of space between them. A card also showed a pilcrow
for the line break beside the passage, as if that were being changed.
