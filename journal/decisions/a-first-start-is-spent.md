# A node's first start is spent once somebody has seen it run

A file `has-run` beside `node.json` makes an unused data folder count as a lost disk, whatever the date. The operator's commands and the systemd unit make it, since a node may write only in its data folder.

## The problem

[The week](a-week-to-found.md) is a timer. Within it, founders that were installed again founded a second cluster, gave 404 for saved stories, and called edits saved that the first cluster never got.
An audit of the documents found it listed as a limit. The week after `init` is just when an installation script is most often run again.

Such founders have a first start's files and messages. So a fence needs a fact that outlives the data folder, or a person's word at every first start.

## The options

| Option | Verdict |
| --- | --- |
| A first start waits for a command, which the operator's folder gives once | A whole fence. But `init` and then `node` must give a cluster that saves, with no other step. |
| Only `init`'s data folder can found, and an empty one never | It closes erased disks, but not a script that copies `init`'s folders again. And a data folder must hold nothing that a node needs in order to start. |
| The node writes the mark beside its `node.json` | The data folder must hold all that a node writes, and the configuration may be read-only. |
| Laptops remember which founding they have talked to | It needs a new laptop protocol, and helps no script and no new laptop. |
| Commands take `foundedAt` out of `node.json` | It rewrites a file that operators edit, and changes its owner. Two commands at once could leave half a file. |
| **Commands and the unit make an empty file** | Built. |

`status`, `up` and any other command that reads a node's status mark that node in the operator's folder, and so does `cluster retire`. Every later copy has the mark.
The unit marks the machine's own copy when the node ends without a failure, which covers "stop, erase, start".

Our first idea was to mark every node as soon as any answered. A `status` during a slow roll-out would then have spoiled the folders that were still to be copied. So a node is marked only once it serves a shard itself.

## What it costs

One attempt to create a file for each status that a command reads. Whoever erases all nodes' data in order to begin again must run `cluster recover`, or `init` a new folder.

## What is left

The week remains the only guard for a copy of a node's folder that was taken before its first start and never marked. That is so for a machine without the unit, one that never stopped its node cleanly, and a cluster on which no command has read a status.
Only the first option closes that. The unit's line was run by hand, and not under systemd.

## Tests

`FirstStartTest.foundersThatAreInstalledAgainFromTheOperatorsFolderFoundNoSecondCluster` has both kinds of data folder on real nodes. `RetiredFoundersTest` keeps the expected failure for what is left.
