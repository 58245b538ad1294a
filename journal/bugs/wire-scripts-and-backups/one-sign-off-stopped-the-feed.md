# One sign-off stopped the feed for good

**How it showed.** A sign-off of 262,139 bytes never got an answer, and its node wrote new volumes
without end. So did every poll that reached it, also after restarts.

**Cause.** That entry filled any volume alone, and a writer files again whenever its volume is full.

**Fix.** No volume is full with fewer than 32 entries, a writer gives up with 503 after eight
volumes, and a record with words is at most 64 KB.

**Test.** `FeedTest`: `aSignOffOfTheLargestSizeIsFiledOnceAndStopsNobody` and
`fieldsOfMoreThan64KilobytesAreRefused`.

**Cost.** Fields of more than 64 KB get 422. A volume may weigh 2 MB.
