# An export was refused or changed by an import

**Found by** an independent tester, on three real nodes.

**How it showed.** A byline with a tab was refused, and lines that ended with a carriage return came back as one. By reading, a half-typed embargo's stop on releases was lost too.

**Cause.** An import checks fields as a script's, and a laptop may write any value. It also rewrote line breaks before it compared the two bodies.

**Fix.** An export's bodies are compared as they are written. A value that its usual property cannot have goes under the role `quillhouse:field:NAME`, which is taken unchecked. We did not loosen the usual checks for documents that look like exports, since people edit those by hand. `export` names a story that is past an import's limits, and does not write it.

**Test.** `StoryImportTest.anyStoryThatIsExportedAndImportedGivesTheSameTextHtmlAndFields`, whose stories have such values and characters.
