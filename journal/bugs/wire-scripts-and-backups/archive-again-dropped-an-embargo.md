# `archive --again` dropped an embargo

**Found by** an independent tester, with no fault.

**How it showed.** An editor set an embargo in a successor. After `--again` the new one had none, and an update reached customers six hours early.

**Cause.** The list came from the story that was replaced, but the embargo only from the one that was named.

**Fix.** A successor gets the latest embargo in force of all the stories that it closes.

**Test.** `ArchivingOracleTest.goingBackToAnEarlierStoryKeepsTheListAndEmbargoOfTheLatest`.
