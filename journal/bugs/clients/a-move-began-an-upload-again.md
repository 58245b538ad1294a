# A move to a nearer node began a large upload again

**Found by** a developer, [through a test that failed now and then](../tests/a-move-began-a-tests-upload-anew.md).

**How it showed.** A tab that pasted a million characters just after opening a story sent them twice.

**Cause.** A second or two after an open, a node may advise a nearer one. The laptop went at once, and only the first node had the parts. The Java laptop does the same, and [its fix is unfinished](../../unfinished/a-java-upload-before-a-move.md).

**Fix.** A tab keeps the advice until every transaction of which the node has confirmed a part is saved, and then follows it. Waiting at the node would also serve older laptops, but the node cannot see parts that are still on their way, and we left its timing alone.

**What is left.** Advice that comes before the first part is confirmed is followed at once. That costs the few parts that go during the dial.

**Tests.** "a tab moves to a nearer node only once its upload is saved" in `standby.test.ts`.
