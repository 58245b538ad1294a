# A caret has a side of a colleague's suggested words

The page keeps whether the caret is before, after or on the suggested words at its position, and draws it there. A key that is aimed at those words is refused, and never reaches the story's own characters.

## The problem

Suggested words are a decoration, so both their ends are one position, and the caret was always drawn after them. A double click on a suggested 13 and the keys 14 saved "1214people".
A Backspace after a suggested sentence took the story's own full stop.

## Options

| Option | Result |
| --- | --- |
| Refuse every key at that position | Not built. A suggestion that arrives at the end of a story would stop its reporter from typing. |
| Always draw the caret before the words | Not built. End would seem not to work, and End and Backspace would still take the full stop. |
| Let the key edit the colleague's suggestion | Not built. A suggestion is its writer's. |
| Keep the side | **Chosen.** A caret that was there first, or typed its way there, is before the words. One that is put there is after them, unless by a click before them or by the Left key. |

After the words, typing is refused too, and not only deleting. Otherwise a quick typist's Backspace on 13 is refused, her 4 is not, and the story says 124. Enter is allowed, since a new paragraph does not go on from them.
With Suggest on, typing there makes a suggestion of one's own, and the two are drawn with "or" between them.

A selection that covers the story's own characters on both sides deletes those, as it shows.
