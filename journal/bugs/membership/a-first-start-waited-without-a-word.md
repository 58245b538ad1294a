# A first start waited for every founder, and did not say why

The wait is needed, and stays. `status` and the log now name the missing nodes, and the changelog has the step for install scripts.

**Found by** an independent tester, on real nodes.

**How it showed.** Six founders had no data folders, and one never started. Every read got 503, where 0.2.0 had served the shards of the other triple. `status` said only that running nodes lacked their shards.

**The cause.** [An earlier fix](retired-founders-made-a-second-cluster.md) has an empty founder wait until every member has said that it does not remember it.

| Option | Verdict |
| --- | --- |
| Give each member a second, as 0.2.0 did | Three erased homes behind a cut answer 404 for saved stories. |
| Wait for a majority, or for all but one | Five erased nodes whose sixth is down have the same files and messages as the tester's five. Whatever serves his gives 404 there. |
| **Wait for all, and say so** | Built. |

The documented install copies the folders from `init`, whose records show a first start, so it never had this wait.
`cluster recover` is an operator's word that nothing is to be waited for. In the tester's scene it gave the same 8 answers of 12 as 0.2.0, and exited with 1 for the other shards.

**The tests.** `FirstStartTest` checks the words, and that the wait ends with the last node. `RetiredFoundersTest.norDoFiveOfSixWhoseLastIsDown` is the scene that forces it.
