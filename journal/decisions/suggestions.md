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
