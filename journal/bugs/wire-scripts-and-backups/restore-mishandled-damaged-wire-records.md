# `restore` mishandled damaged sign-offs and customers

**Found by** an independent tester of our fixes.

**How it showed.** With damaged sign-offs it exited with 0. With a damaged record of customers it restored nothing.

**Cause.** It adds to both. After failing to add to the sign-offs, it took them for missing and made a new story. The other addition caught no failure.

**Fix.** What cannot be added to is left as it is, and named.

**Tests.** `DamagedBackupTest.damagedSignOffsAndCustomers…`.
