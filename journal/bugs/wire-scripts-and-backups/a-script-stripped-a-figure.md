# A script stripped a replaced figure

The node now [works out the new text's styles](../../decisions/script-formatting.md), and marks the difference.

**How it showed.** A tester found it, from reports about other products. A PATCH of the raised 6 in 10⁶ gave 107, and a bold 12 became a plain 13.

**The cause.** New words went before the first character of the old mark, and scripts made no marks.

**The test.** `ScriptStylesTest.aFigureStaysBoldOrRaised`.
