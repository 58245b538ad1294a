# Issuing tokens used up the wait for a cluster

**Found by** the suite, with five browser workers, while the host stole nearly half of the processors' time.

**How it showed.** No browser test ran, since a node "never became ready". Its log shows that it was ready after 3 s. All five clusters were left running.

**Cause.** Inferred from the code and the times. The set-up issues tokens by commands that block its process. The first cluster's 90 s had begun while the other four still had their commands to run.

**Fix.** It waits for the clusters only once all tokens are issued, and stops them if that wait fails.

**Test.** None fails without it.
