# The election benchmark runs any number of desks, on any checkout's nodes

`bench election --desks N` chooses the load, and `--nodes-from` lets the present generator drive an earlier release's nodes. Those who only watch have threads of their own, and search is awake.

## The problem

Ten desks filled half of a machine of 32 cores with the generator alone, so every such run was void. Three more things made even a smaller run mislead:

- A typist shared her thread with thousands of watchers, so each batch made her key late.
- The indexer slept until 120 s after a node's start, and so either missed the run or woke in the middle of it.
- The nodes' metrics were read one second before the timed part. An earlier trial had found that second to be the worst of its run, though it showed no link.

## What was done

Half of a part's threads go to watchers, where a load has any. A search through each node is answered in full before the first key, and one node is asked for the story list each second.
The metrics are read 5 s before the timed part and a quarter of a second after it. The warm-up is 30 s. These changes were not timed apart.

Under 5,000 keys a second on three nodes, that one list a second took 0.18 of a core on each node, on a busy machine. So figures with search awake are not comparable with earlier ones.

## What failed

- The first way to wake search asked each node's internal route for its coverage. Against release 0.3.0 it waited for ever, probably because that route's question has changed. The public search is used now.
- Reads in the generator were not made cheaper. On a node, [what lies above TLS](laptops-sockets.md) was a small part of a read, and the generator has the same path.
