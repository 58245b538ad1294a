# `confirm` showed a removal as a grant to give again

**Found by** an independent tester, before the command was released.

**How it showed.** The backup's list had Mal, and a laptop proved a later one without him. The command listed his access among the grants to "give again" if still right. An admin who did so would have readmitted him.

**Cause.** It showed all that any old list gave beyond the intersection, whichever list was the later.

**Fix.** Only the latest lost lists' grants are offered. What a later list took back has a heading of its own. A claim now names the laptop's earlier records, so that this holds without receipt keys too.

**Test.** `AccessAfterLossTest.aRemovalThatALaptopBrings…`.
