# A disk that returned undid a later `customer set`

**Found by** an independent tester.

**How it showed.** After `cluster recover` a record was set anew. A lost disk came back, and so did the old purchase, URL and secret.

**Cause.** The rebuilt ledger used the lost entries' places again, and the last place won.

**Fix.** An entry of the customers, the provider or the topics names the last rebuild, and is ordered by that first. Sign-offs have their own rule for branches, and deliverers' places are ordered by time.

**Test.** `SettingEntriesTest`.
