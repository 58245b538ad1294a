# A PUT among many typists hid a clash

A tester of [the fix for full stamps](bug-a-full-stamp-hid-a-clash.md) suspected it, and another staged it. It is older than that fix.

**How it showed.** Ben added "not", and then 20 laptops that had been offline each added a line. A script read "not guilty",
and put "not innocent", while Ben took "not" back. "The jury found him innocent today." had no mark. With 12 laptops it had one.

**Cause.** In a crowd a stamp names only four typists. Laptops also name the words near their edit, but a PUT does not.
So the script seemed never to have had "not", and Ben's delete seemed harmless.

**Fix.** A PUT's stamp names whoever else it needs to build on all of the story, up to 16. From a full stamp the review draws
no conclusion.

**Test.** `PlanBuilderTest.aPutAmongManyTypists…` and `aPutNamesAKeyThat…`. Both failed without the fix. The second is for
keys that a burst gained after a colleague had named it. That case was not staged on a cluster.

**Cost.** In a crowd, a PUT's stamp names up to 12 more steps. Speed was not measured.

**Still open.** Among more than 16 typists a PUT can be marked needlessly, as before (`CrowdedPutStampTest`, expected to fail).
Naming the words near each change, as laptops do, was not tried. The search for unnamed keys covers only the newest 1,024 authors.
