# Two Keeps that cross

When two Keeps or two equal restores cross, the tab whose author sorts last gives the passage its own wording once more. The card stays open, so an editor still reads the result.

## The problem

Both edits are right by themselves, and their merge is a text that nobody chose: "1212", or no figure.

## The options

| Option | Why not, or what it costs |
| --- | --- |
| Have a node make each Keep once, as it does an acceptance | Keep would need a connection, and it is promised to work offline. |
| Bring deleted characters back, so that equal Keeps are one | Deleted characters never return (promise 8). |
| Let every page that sees the clash mend it | Those repairs cross in turn. |
| The loser takes its own Keep back | After opposite Keeps, that types the winner's words in the loser's name, and two losers double them. |
| **The winner keeps its wording again** | The page makes an edit that no key asked for. It does nothing if that tab has been closed, or while it has Suggest on. We tried to let it past Suggest, and left that mode's guard against any change of the story as it is. |

To make that edit safe, it acts only if everything that crossed its own edit was a Keep or had the very same wording. It does not act if anybody has since changed or checked the passage. With three people, a repair is itself a Keep, so the last author's settles it.
