# An aged hot story was late after a blackout

**Found by** [the fault run at full size](../../runs/separate-machines-in-0.5.0.md#the-fault-run), on 30 machines.

**How it showed.** In its ninth and tenth rounds all nodes lost power, and the hot story's copies matched after 6.8 and 10.8 s. Blackouts in a run's first minute took under 4 s.

**Cause.** [Traces](../../runs/an-aged-blackout.md) showed that guests downloaded the whole story edit by edit, two pages to a round trip, on cores that were cold and busy. A laptop that may use only one node waited for that, and so did everybody who lacked its keys.

**Fix.** [A guest loads the pages as they are](../../decisions/a-guest-loads-pages.md), and many at a time after a blackout.

**Tests.** Both of `GuestDownloadTest` failed without the fix. `RoundTripTest` holds such a guest against the home's digest, and `PageLoaderTest` holds the quick path against applying each edit.
