# A new customer got words, and never their hold

**How it showed.** An independent tester had a release filed in a spare lane, and its hold in a volume of the main lane that then filled.

**Cause.** `recent` began the main lane at its open volume, and spare lanes a minute back.

**Fix.** Lanes have no common order, so no choice of times is exact. A spare lane now also lists the last revision that is out of each item that it lists.

**Test.** `FeedLanesTest.aNewCustomerThatGetsWordsFromASpareLane…`.
