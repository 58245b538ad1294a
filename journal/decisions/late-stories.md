# A follower fetches large stories beside its rounds

A node names a story of over 128 KiB to a follower, and does not send it. The follower fetches it on the side, and its rounds go on without it.

## The problem

On a line of 1.6 Mbit/s, a story of 7.6 MB takes 40 s. A round waited for it, and so did every kill in every other story.

## Options

They were compared by reasoning, and only the last was built.

| Option | Verdict |
| --- | --- |
| Only mend the timeout | The story arrives, but everything else is still 40 s behind. |
| Leave a slow request running, and ask again for the rest | The follower cannot tell one large story from many small ones. It would fetch those twice, just when the line is full. |
| A page of the story in each round | The folder would hold half a story, and a snapshot on the node starts the reading anew. |
| **The node withholds what is large** | Chosen. It reads such a story twice, which arrives a round or two later even on a fast line. 128 KiB is 0.7 s of the slow one. |

A story that is damaged, or that no node can load, goes the same way.

## What the folder then claims

Its moment is the earliest at which any shard or late story was last complete (`Arrears`). Before, any gap kept the whole moment where it was. While
shards move, each round can miss a different one, so the lag would have grown though nothing was over a round behind.

A late story is written only after a further round has seen no rebuild. Otherwise it could replace what the folder is to keep from before one.

## Ending it

Since the cluster now remembers its follower, an operator needs a way to say that there will be none: `backup --unfollow`.
