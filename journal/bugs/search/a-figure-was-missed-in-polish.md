# A figure was missed in a language with no stemmer

**Found by** an independent tester, on unchanged nodes of 0.4.0.

**How it showed.** `1200` found no Polish, Ukrainian or Croatian story that had "1 200" or "1.200", and did not say `partial`.

**Cause.** Such languages shared the English field, in which "1.200" is a decimal.

**Fix.** They have a field of their own, with English endings. Each node builds its index again once.

**Test.** `StoryIndexTest.aFigureIsFoundAsItsStorysLanguageGroupsIt`.
