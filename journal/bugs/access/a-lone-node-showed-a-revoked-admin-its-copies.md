# A lone node showed a revoked admin its copies

`?copy=local` now waits for a peer's clock and for news of another rack, or answers 503. So an honest admin loses it on a lone node too, and uses `inspect`.

**How it showed.** An audit of the journal found it. We had listed it as a limit of any system.

**The cause.** The proof assumed that this read may ask nobody. It only has to ask nobody for the *story*. A token for one request stays exempt, since whoever made it has the cluster's secret.

**The test.** `RevocationTest.aNodeThatIsAloneShowsARevokedAdminNothing`.
