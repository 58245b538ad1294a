# The first text of an imported flash was refused

**Found by** an independent tester, on three real nodes.

**How it showed.** A PUT with no tag got 428, though the story had only a headline.

**Cause.** Every import records a write of the body, which counted as a text that had been written.

**Fix.** The record of an import that had no body is not counted for that. It still counts in the tag.

**Test.** `StoryImportTest.aFlashThatWasImportedWithNoTextTakesItsFirstWithNoTag`.
