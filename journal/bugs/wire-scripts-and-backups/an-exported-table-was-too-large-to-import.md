# An exported table of results was too large to import

**Found by** an independent tester, on three real nodes.

**How it showed.** The 9 MB export of a table of 1.9 million characters got 413.

**Cause.** The import parsed all 560,000 elements into a page, only to find that it was an export.

**Fix.** `ExportedHtml` reads an export's styles in one pass beside its plain text, and builds no page. The result is taken only if it gives that very HTML again.

**Test.** `StoryImportTest.anExportedTableOfTwoMillionCharactersTakesLittleMemoryToImport`.
