# A PUT left an old link on new words

The node now [works out the new text's styles](../../decisions/script-formatting.md), and marks the difference.

**How it showed.** A tester found it, from reports about other products. A wholly new text had the last one's link on an unrelated word.

**The cause.** The diff keeps the spaces, so new words land between a mark's ends.

**The test.** `ScriptStylesTest.aWhollyNewTextHasNoOldLink`.
