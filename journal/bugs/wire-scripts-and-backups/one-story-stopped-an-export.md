# A few stories that got 503 stopped a whole export

**Found by** an independent tester, on three real nodes.

**How it showed.** After a restore, 16 closed stories kept `export` from writing any of 20 open ones, and it named none. A story of 16 million characters did the same, with "short of memory" at each try. Another export left a closed story out, and exited with 0.

**Cause.** One story's lasting 503 was taken for the cluster's.

**Fix.** It is that story's failure if another request has been answered meanwhile, or if the list of stories is whole. An admin's export also asks each node for the closed stories, and names them at once. A story that can never fit gets 422.

**Test.** `ExportCommandTest`.
