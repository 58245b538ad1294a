# It took a request to find that homes had stalled

**Found by** an audit, from the journal.

**How it showed.** While homes answered heartbeats and served nothing, a node's first request waited 2.5 s, and so did one each minute. Either could be a kill.

**Cause.** Only requests found a stall, and it was forgotten after 25 probes.

**Fix.** Each node reads an empty story from each set of homes once a second, and remembers a stall until it ends. That is ten reads a second on thirty nodes, and none on three. Kills on full processors are slow for [other reasons](../../decisions/feed-lanes.md#a-kills-second), which remain.

**Test.** `StalledHomesTest`.
