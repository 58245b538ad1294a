# PUTs that found no room were cut off, and not told "not now"

**How it showed.** One script sent 24 PUTs of 1.5 MB at once. Thirteen had their connections reset,
or got 502 from the balancer. "Not now" must be 503 with `Retry-After`.

**Cause.** A connection whose user went beyond `unfinished_bytes` was dropped. Since
[a body counts until its handler ends](abandoned-puts-kill-a-node.md), honest scripts get there
sooner.

**Fix.** The body is given up, and the request gets 503. The node then ignores up to 8 MB of a large
request, not 2 MB, since many clients read no answer until they have sent all.

**Test.** `HostileCallersTest.aPutThatFindsNoRoomWhileItArrivesIsToldNotNow`.

**Cost.** Not measured. A client on a slow line [still missed the answer](slow-put-missed-its-refusal.md).
