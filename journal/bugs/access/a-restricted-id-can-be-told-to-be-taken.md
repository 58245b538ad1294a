# A reader can tell that a restricted id is taken (a limit)

**Found by** an audit, by reading.

**How it showed.** An unused id opens as an empty story, and a restricted one is denied.

**Cause.** A story begins when somebody first writes to its id, so an unused id must open.

**Fix.** None: [the decision](../../decisions/restricted-stories.md#why-a-guessed-id-can-be-told-to-be-taken) has the reason.

An independent tester [checked that proof](../../runs/limits-checked.md#a-third-reading), and it is now in docs/limits.md.

**Tests.** `TakenIdTest` states the limit, and that an outsider learns no more.
