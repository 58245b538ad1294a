# Suggesting edits the text as its user wants it

Every action in Suggest mode is an ordinary edit of the body with the user's own suggestions made, and the suggestions are what then differs. Each one records what
its writer had seen at its first key, and the formatting that typing would have given.

## The problem

[The first design](suggestions.md) had a rule for each gesture: go on at the end, join two strings, keep a suffix. A tester found thirteen faults, among them "1514 people",
lost words, and "is not innocent" with no card.

## Options

| How keys reach suggested words | Result |
| --- | --- |
| The editor holds the wanted text | Not built. Every other feature takes the editor's positions for the story's. |
| The words stay a decoration, and the selection has an offset into them | **Chosen.** Arrows, deletes, clicks and the clipboard need handlers of their own. |

| If the sentence has changed | Result |
| --- | --- |
| Refuse it | Not built. Accepting one suggestion would spoil every other in its sentence. |
| The node plans on the writer's version | Not built. A whole version in each annotation has no bound, and a writer's own two suggestions would clash. |
| It names the last steps of the 16 latest authors, and each screen's review judges by those | **Chosen.** It also covers an acceptance through the API. With more authors at once it may open a needless card. |

The first thought was to use the stamp that a key would get. Making a stamp changes what the next one names, so it cannot be made and thrown away.

## What it costs

Each key now writes two annotations, where each second did. By estimate that is 0.5 kB and the suggestion's length a key, and 3 MB for the longest suggestion typed by hand.
Nothing was measured. Accept waits a second after a thread appears or moves. The annotation has five new optional members, and one of release 0.2 is accepted as before.

At first a suggestion with a reply was left out of its writer's wanted text. That was [wrong](../bugs/editor/a-reply-split-a-suggested-figure.md).
