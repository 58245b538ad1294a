# A 410 told a customer of a kill that it had not bought

**Found by** the independent check, five times. Its judge was then loosened to allow it.

**How it showed.** Near an outage, a customer got 410 and not 404 for killed words that it never bought.

**Cause.** A node that could not read the records still answered from what it knew of the kill.

**Fix.** It answers 503, as for all other words. The judge and the manual are as they were before a400460c.

**Test.** `ConfirmTest`, which had demanded the 410 before `confirm`. It demands 503 then, and 410 afterwards.
