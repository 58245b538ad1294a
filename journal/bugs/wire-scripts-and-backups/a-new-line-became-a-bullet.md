# A script's new line became a bullet

The node now [works out the new text's styles](../../decisions/script-formatting.md), and marks the difference.

**How it showed.** We had noted it when formatting was built, and an audit of the journal listed it.

**The cause.** The line lay inside a list's old mark, which had since been taken off only the paragraph above.

**The test.** `ScriptStylesTest.aNewLineIsNoBullet…`.
