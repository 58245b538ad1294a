# Three bounds disconnected a laptop without naming themselves

**Found by** an audit of promise 17.

**Cause.** The network's edge dropped a WebSocket whose user was past `unfinished_bytes` or `intake_bytes`, as it drops strangers. The core closed one that was past `queued_bytes`, and sent nothing more.

**Fix.** Each now ends with a retryable `Rejected` that names the bound. What had half come is let go at once. A laptop that reads nothing at all still never sees the reason, and the shipped laptops dial again without showing it.

**Still open.** A window past `windows_per_story` is not told that others cannot see it. The only refusal on a subscription means that edits were refused, so this needs a new message and words in the editor.

**Tests.** `PortLimitsTest.aLaptopWithTooMuch…`, twice, and `NamedBoundsTest`.
