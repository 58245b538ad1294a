# The sign-off compares the story with what came before

The sign-off's box warns of an embargo that a colleague lifted, and of a flash that would be repeated. A
story stays ready unless all that it now says was sent, and shows when it has unsent changes.

- **A lifted embargo.** The field shows only its last value, so the box reads the field's history. Typing
  one time stores others on the way, so a time counts unless its own user went on to set another future
  one. Nobody is warned of their own change. Letting only editors clear an embargo would need a rule on the
  nodes, and would stop a reporter from correcting their own.
- **Ready.** Sending took back the hand-in even if the reporter had added a sentence since the box opened.
  Now the sent words and fields must equal the story's at that moment.
- **Unsent changes.** Comparing versions would count comments as changes, so the page compares the text's
  hash. That is O(story), so it waits for a pause of 2 s, and takes any edit for a change until then. The
  desk's list at first had no such tag, so a row said RELEASED over words that never went out. The index now keeps a hash of the
  text and the wire's fields, and each row compares it with the last sign-off's. Comparing times would have counted comments and hand-ins.
- **A flash over notes.** It was treated as an empty excerpt, so its update had no text. The update now
  starts from the whole story. It still needs confirmation, because the notes may still be there.
- **An overtaken hold.** Checking before the request would leave a race. So the page looks afterwards at who
  signed the item's latest sign-off.
