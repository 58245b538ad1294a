# Some checks could not fail

**Found by** an audit of [the changed tests](../../runs/changed-tests.md).

**How it showed.** A planted false vote passed 16 seeds. A search of an outsider's socket found no secret, and nor did its control.

**Cause.** Nothing compared a vote with its disk. For the search, the script probably overwrote its own record.

**Fix.** Both [have tests that can fail](../../runs/changed-tests.md#checks-that-showed-nothing). The gaps in the model and the simulator remain.

**Test.** `TrueVotesTest` and `restricted-story.test.ts`.
