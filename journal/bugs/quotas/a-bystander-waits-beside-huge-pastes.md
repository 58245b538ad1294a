# A bystander's key waited beside huge pastes

**Found by** [a first try of scripts under load](../../runs/first-try-at-scripts-and-restores.md#unexplained).

**How it showed.** A key in another story waited up to 11 s beside the pastes, and 23 s beside a greedy user.

**Cause.** It waited behind every paste, on the one connection to each home. The 23 s were never explained.

**Fix.** Only in part. [A paste waits while two homes have a queue](../../decisions/sealed-pages.md#the-bystander-beside-huge-pastes), and the key then took 1.7 to 4.7 s. Promise 17 allows slower saves.

**Test.** None times that key.
