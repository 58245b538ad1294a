# `bench capacity --servers hocuspocus` printed no report

**Found by** running the benchmark for the rival alone.

**Cause.** A report names the commit and the machine, which were noted only when a cluster was started.

**Fix.** With no cluster, they come from the options.

**Test.** `RivalOnlyReportTest`, with a stand-in for the rival. The real command was not run again.
