# Returning reporters' backlogs were relayed again and again

**Found by** the benchmark of fifty backlogs.

**How it showed.** A run had to be stopped after 65 s.

**Cause.** [A relay storm](../../decisions/merging.md#a-relay-storm): a guest took a busy home for a stalled one, and relayed the same steps again.

**Fix.** [A home that answers pings has longer, and a page is relayed as a page](../../decisions/merging-once.md#the-relay-storm). [These runs](../../runs/fifty-backlogs-in-0.3.0.md) have the times.

**Tests.** `GuestRelayCostTest` counts the messages.
