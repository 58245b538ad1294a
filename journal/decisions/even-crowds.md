# A crowd gets the triples that serve the fewest others

The home that counts a crowd chooses its triples, by how many other crowds each serves, and tells every node. With ten crowds of 1,350 on 30 simulated nodes, a node follows 4 to 6 of them, where it followed 0 to 10.

## The problem

[Under ten desks](../runs/where-the-time-goes.md), twelve nodes had twice the packets of the others. A crowd took the homes of the shards after its own.
But the first triples of a cluster hold long runs of shards, and the last four hold those between the runs. So nearly every crowd walked to the end of a run, and took those four.

## The options

| Option | Verdict |
| --- | --- |
| A hash of the story chooses | It needs no message. But ten crowds that each take half of the triples give a triple 5 ± 1.6, so the busiest would have 7 or 8. This is worked out, and was not run. It is kept for audiences under 256, which are many. |
| Every node works out all crowds' triples from one table | One crowd that begins or ends could move all the others, and each move is a download of a big story. Not built. |
| Each crowd's home takes the emptiest triples, each second | Built first, and **it never settled**. Nodes that start together sweep in the same few milliseconds, so all ten homes took the same two triples, and left them together a second later. |
| **The same, after working out what the crowds before it will do** | Chosen. A change must be a gain both with and without theirs, so the choices come to an end whether the homes act together or in turn. |

A crowd leaves a triple only for one with two crowds fewer, and never for one with a node that does not answer. So a rack's failure changes no choice.
The message is repeated every 3 s and kept for 15, and the next home carries on with the same choice if the first fails. It is only advice, so a lost one costs time and nothing else.

## The counts

`EvenCrowdsTest` opens ten stories through any of 30 nodes, all at once. The second pair of rows is with `-Dcrowd.laptops=1350 -Dcrowd.seconds=60`.

| Laptops in a crowd | Triples | Fewest stories on a node | Most | Moves | Subscriptions between nodes |
| --: | --- | --: | --: | --: | --: |
| 300 | The next shards' | 0 | 9 | 2,461 | 870 |
| 300 | The emptiest, in the version that never settled | 1 | 10 | 3,230 | 888 |
| 300 | Chosen | 2 | 4 | 2,480 | 870 |
| 1,350 | The next shards' | 0 | 10 | 10,280 | 870 |
| 1,350 | Chosen | 4 | 6 | 12,550 | 870 |

870 is one subscription from every node to each other home, which the laptops' first landing causes. So no node fetched a story twice. The price is a fifth more moves while the crowds form.

## Fewer followers

We first left a crowd its one node for every 110 laptops, guessing that a follower's edits were cheap because they come in batches. On 30 machines they were not: each edit that a node follows costs its core thread about 35 µs, and packets cost far less than we had thought.

Where crowds must share nodes, more nodes for each leave a node as many laptops and give it more stories. So a crowd then gets one node for every 180, which is nine for a desk and not fifteen. Under ten desks a node follows three crowds and not five, which spares it 1,350 edits a second.
A crowd that can have its nodes to itself keeps fifteen, so one desk is served as it was.

## Audiences between 65 and 255

Each desk's most popular ordinary story has about 90 laptops, and was spread over nine nodes. While a cluster has several crowds, such a story gets only its homes. With one crowd or none it keeps nine, which [fifty backlogs](many-nodes.md) need.

These are counts of one desk's 2,850 ordinary laptops, which roam as in `bench election`, on 30 simulated nodes. Each row is one run of a scene that was not kept, and has that change alone.

| | Messages between nodes, a second | Of those, with the top story's guests | Edits saved on all nodes, a second |
| --- | --: | --: | --: |
| Before | 56,850 | 5,546 | 28,097 |
| Only its homes for the top story | 54,274 | 3,017 | 28,194 |
| A newcomer is steered after 0.2 to 0.4 s, not 1 to 2 | 50,940 | 4,936 | 28,259 |

The last row was not kept. It would also move laptops in the middle of a backlog, and we had no time to measure that.

We had guessed that guests follow a story for 20 s after a roaming laptop has gone on to a home. They leave after half a second. But of the 28,000 edits, 12,000 are the homes' and over 11,000 are downloads:
a laptop opens its next story on the node where it is, and that node fetches the whole story before it passes the laptop on. So `quillhouse_edits_saved_total` overstates what a node follows, and by more as the stories grow.
