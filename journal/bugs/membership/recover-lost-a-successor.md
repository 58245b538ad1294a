# `cluster recover` kept an archiving and lost its successor

The command now names each archived story whose new story is gone. Repeating `archive` brings the text back.

**Found by** a tester of the operator's tools.

**How it showed.** A home was down during `archive`, and the other two lost their disks. A fourth node had the order. So the old story
was closed, and the new one was 404. The guide said not to repeat an archiving of which a node had heard.

**Cause.** Every node gets the order, but only the homes get the text.

**Test.** `RepeatedArchiveTest.recoverNames…`.

**Cost.** One read for each archived story in the rebuilt shards.

**Limits.** A new story that has lost only its end is not named, so the guide now says to repeat every archiving from that time.
The command cannot repeat one itself, since no node knows its `--without`.
