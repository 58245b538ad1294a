# A node's HTTP hung with no fault

In [one run of the independent check](../runs/promise-checks.md), a node answered no HTTP request from the moment when sign-offs, PUTs and searches were first used together.
Its core went on saving keys. **We have no thread dump, so the cause is a guess**, and the fix is for that guess.

Requests run on virtual threads, with two carriers. A virtual thread cannot leave its carrier while it initialises a class, or waits for another to. So two requests that
first use one class hold both carriers. If the initialiser then waits for a lock that is promised to a third virtual thread, nothing runs again.
`SpareCarriersTest` stages that, and the JVM does hang.

| Option | Verdict |
| --- | --- |
| More carriers | As many requests at once would still hold them all. |
| A platform thread for each request | It cannot hang so, but thousands of long polls would each have a stack. |
| Initialise every class at the start | Slower starts, and libraries' classes cannot be listed. |
| **Double the carriers for each second in which a new virtual thread cannot run** | Built. The staged hang ends, and the number then goes back to two. |

The hang did not recur in the 94 rounds of seed 4101. So it is no longer listed as open, though its cause was never proved.
