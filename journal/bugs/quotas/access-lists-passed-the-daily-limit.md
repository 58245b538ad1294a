# Access lists passed the daily limit

A new list is now charged to its user. Past the limit it gets 503 on that node.

**How it showed.** An independent tester found it. With a limit of 1 MB, a reporter saved 11 MB of lists on unused ids.

**The cause.** The node writes the record itself, and only laptops' edits and sign-offs were charged.

**The test.** `UserLimitsTest.accessListsCountAmongADaysWrites`.
