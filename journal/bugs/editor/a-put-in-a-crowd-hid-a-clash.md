# A PUT among many typists hid a clash

A tester of [the fix for full stamps](../clients/a-full-stamp-hid-a-clash.md) suspected it, and another staged it. It is older than that fix.

**How it showed.** Ben added "not", and then 20 laptops that had been offline each added a line. A script read "not guilty",
and put "not innocent", while Ben took "not" back. "The jury found him innocent today." had no mark. With 12 laptops it had one.

**Cause.** In a crowd a stamp names only four typists. Laptops also name the words near their edit, but a PUT does not.
So the script seemed never to have had "not", and Ben's delete seemed harmless.

**Fix.** A PUT's stamp names whoever else it needs to build on all of the story, up to 16. From a full stamp the review draws
no conclusion.

**Test.** `PlanBuilderTest.aPutAmongManyTypists…` and `aPutNamesAKeyThat…`. Both failed without the fix. The second is for
keys that a burst gained after a colleague had named it. That case was not staged on a cluster.

**Cost.** In a crowd, a PUT's stamp names up to 12 more steps. Speed was not measured.

**Among more than 16 typists** a PUT was still marked needlessly, since its one stamp could leave out the words beside it. Now
each of its changes then names up to 12 authors who typed or deleted near it, in a new stamp if none has named them (`NearbyAuthors`).
Those stamps are full too, so the review draws no conclusion from them. `CrowdedPutStampTest.aPutNamesTheWordsBesideIt` was
expected to fail, and two more tests have scattered changes, deletes and the headline. Such a PUT has up to 1,024 more stamps.
Speed was not measured.

**Still open.** The search is bounded, since it holds up the story: 1,024 changes of a PUT, 12 authors for each, and the deletes among
the last 16 spans of the newest 1,024 authors. Beyond that a mark can still be needless
(`CrowdedPutStampTest.soDoesAPutOfThousandsOfChanges`, expected to fail).
