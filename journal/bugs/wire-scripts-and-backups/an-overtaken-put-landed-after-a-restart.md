# A PUT that a key had overtaken landed after a restart

**Found by** an independent tester, on real processes.

**How it showed.** One home had a robot's PUT of "innocent" for "guilty". An editor's "not " was saved and read. After that home restarted, or all three did, the text was "not innocent".

**Cause.** A home logged the cancellation only with a pledge, or when it was offered the PUT while in sync. The PUT's own home voted for the key, so three votes saved it with no pledge. The PUT then came as bytes, or to homes that were catching up.

**Fix.** R22. A home that alone has a PUT holds back its votes, so the key is pledged by the other two. A write's transaction is never copied as bytes into a story that the disk has, and a home that is catching up judges it too. [The decision](../../decisions/writes-are-decided-from-the-disk.md) has the options.

**Tests.** `LateWriteTest.aPutDoesNotLandBesideAKeyThatItsOwnHomeHadToo`, and the seeds of `simulate --writes`.
