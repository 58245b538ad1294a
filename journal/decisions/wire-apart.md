# The wire apart from the drafts

A story's sign-offs, and a copy of each text that was signed, are kept in internal stories in the
draft's shard, so nothing on the wire needs the draft. An item whose sign-offs cannot be read is
carried in the customer's cursor, and the page of the feed goes on without it.

## The problem

A sign-off was an edit in its own story, and named its words by version and range. So the feed, the
words and a kill each loaded the draft. In a security review a reporter made one embargoed story too
big to load. When its embargo ended every customer's feed answered 503, and so did the kill. A
reader who asked for a long text again and again took the fetching of an urgent item from 20 ms to
3 s, since both shared a limit of four requests at once.

## Where the words live

Only the first and last were built. The others were dropped by reasoning.

| Option | Why, or why not |
| --- | --- |
| Rebuild them from the draft | The old design. It stores nothing twice, and fails with the draft. |
| Put them in the sign-off's record | A record is at most 256 KB, and every poll would read them. |
| Put them among the story's sign-offs | A kill would load every text that the story ever sent. |
| Content-defined chunks, shared between versions | It saves disk only for long stories sent whole many times. Wires send about 10,000 characters at a time. |
| **An internal story for each text, named by its hash** | Chosen. Saving, repair, moves and backup need no new code, and a retry writes only the missing parts. |

Three nodes on loopback; a story of 2,000,000 characters in 100,000 edits; medians of 20 or 21, and
of 5 for the whole story. The machine's 32 cores had a load average of about 55, so the times are
rough. Before is 609bd5a.

| | Before | After |
| --- | --: | --: |
| Sign off 10,000 characters, ms | 56 | 104 |
| Fetch them as ninjs, ms | 29 | 9 |
| Kill, ms | 39 | 40 |
| Sign off the whole story, ms | 72 | 503 |
| Fetch it as ninjs, ms | 57 | 34 |
| Stories in memory after a restart and one kill, KB | 5,053 | 115 |

**Signing off got slower**, once for each item; fetching, which every customer does, got faster. The
words are one more write for each 65,536 characters, and finding an excerpt's edges is one more
walk. Long versions used to be stored so that words could be rebuilt. That store is gone.

Those writes used to wait for each other, and now go four at a time. On an idle virtual machine of 8
cores, in eleven turns each, signing off 2,000,000 pasted characters fell from a median of 477 ms to
222, and the cold first from 689 to 480.

## A story that cannot be read

Moving sign-offs out of the draft was not enough, since a shard with two homes down still failed
every page that named one of its stories.

| Option | Why, or why not |
| --- | --- |
| Skip the item | The feed would miss it. |
| List it from the feed's own copy | Only its story knows whether it was withdrawn under embargo, and the customer could not fetch its words. |
| File it again at the end of the feed | Every reader would write, again and again, for as long as the fault lasts. |
| **The cursor carries it** | Chosen. No node keeps anything. A cursor holds about 30, and then waits. |

On six nodes with two paused, and 16 items, a page listed 14 and delayed 2 (twice), and 12 and 4
(once). The next page, after the nodes resumed, had the rest. Those pages took 2.5 s, one timeout,
since stories are read side by side. Pausing three other pairs of nodes gave 503, as they must when
they hold the feed's own volume or the hour's embargoes.

## Telling everybody

A sign-off used to reach open pages as an edit. Neither of the first two options was built.

| Option | Why, or why not |
| --- | --- |
| Pages poll | 4,200 pages every two seconds are 2,100 quorum reads a second. |
| Also write a small edit into the draft | A kill would load the draft again. |
| **The node tells the other nodes, and they tell their laptops** | Chosen. It is only a hint, so a page also asks when it reconnects, and every 30 s. |

At first each page then fetched the whole list, and an editor's page does that before a kill. Now a
listing has a cursor, and the next has only what has changed since. Editors also have a concurrency
limit of their own, and a page waits half a second between two listings. We measured one sign-off in
a story that had 500, with 1,200 readers asking three nodes at once, four times each way. The
machine was overloaded, so the times are noisy.

| | Sent | The nodes' CPU | A kill made meanwhile |
| --- | --: | --: | --: |
| The whole list | 460 MB | 34 to 44 s | 8.6 to 10.6 s |
| **What has changed** | 1.6 to 2.0 MB | 1.2 to 2.7 s | 68 to 255 ms |

The cursor is a count and a hash of the ids. A version would have grown with every node that ever
signed, and a time would have missed a sign-off that was saved late. Those two were only reasoned. A
page still fetches the whole list when it opens.

The desk's rows need no message. `_signoffs@verdict` is placed by the part after the `@`, so the
home that lists a story has its sign-offs on the same disk.

## A kill with a fast clock

`signedAt` decided whether a kill came under embargo. One dated a minute ahead put the embargoed
headline on the feed, and let the killed release go out.

The first fix (ad224ea) refused such a request, as the review had suggested. The review's own script
showed that to be wrong: its client did not look at the answer, so the release went out unkilled.
Now the kill is taken. The node's clock decides, by a time that is left out of the sign-off's id,
so retries still make one sign-off. A hold or a kill repeats the headline only from five minutes
after the embargo, since that is how far `signedAt` may be ahead.

## Customers

The only role for a customer was `reader`, which reads every draft. `wire` is a role below it, so
every route that exists or is added refuses it unless it names that role. A test lists the three
that do, and tries every route with every role.
