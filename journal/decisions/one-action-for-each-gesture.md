# One gesture makes one action, by rules at the top of the page

The page drops the rest of any double click that began on a control, and hides an input method's keys
from all but the editors. Both are single listeners above every control, so a new button or box needs
no care.

## The problem

A double click on Ready for the desk also pressed Back to draft, which had taken its place. On Resolve
it resolved two threads, and on Replace all it made Johns into "Johnsonon". Holding Enter on Restore
this version typed paragraphs into the story. Safari sends the Enter that picks a Japanese word after
the composition has ended, so it would post a comment, which nobody can delete.

## Options for clicks

| Option | Why not |
| --- | --- |
| Disable each button for a moment | The second click lands on another button, or on the text under a dialog, where it selects a word for the next key to replace. |
| Ignore any click within 500 ms of the last | A tuned threshold, which overrides the user's own setting and refuses quick clicks on two buttons. |
| Use the browser's click count, `event.detail` | **Chosen.** It is the system's own idea of a double click. |

Only the last was built. Buttons that take one step, such as Next and Undo, opt out, since people press
them quickly on purpose. We have not tried a double tap on iOS, which may count each tap as a first.

## Input methods

Two handlers checked `isComposing`, none checked Safari's `keyCode` 229, and the side panel's Escape
checked nothing. A helper that each handler must call would be forgotten again, so the key is stopped
before it reaches any. CodeMirror still gets it, as it follows Android's keyboards by those keys. The
test sends synthetic events of both kinds; no real Safari was run.

## Keys after New story

With no connection the new page waited a second for a story that could not exist, and "FLASH:" was
lost. Skipping that wait is not enough, since no script gets the keys that are pressed while a page
loads. So a new story is the one address that opens with no load. A hidden box takes the focus within
the click, and its text goes into the editor. The price is that the desk must now be able to stop its
polling.
