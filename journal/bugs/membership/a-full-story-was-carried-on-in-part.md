# `archive` carried on only the start of a story that was nearly full

This is still open. The command now writes the headline and the note first, and says how to finish: raise `bytes_per_story`, and run it again.

**Found by** a tester of the operator's tools.

**How it showed.** Two users filled a story with 156 million characters. `archive` closed it, and failed at 146.5 million with
"this user has used up their share". The new story had no headline. The whole text stayed in the old one.

**Cause.** One user writes the new story, and may have 7/8 of the limit, less the most that one edit could take. Several users can have more.

**Tests.** `RepeatedArchiveTest.aTextThatIsTooLong…`, with a limit of 8 MB. `soItIsWithinTheLimit…` is expected to fail.

| Not taken, by reasoning | Why not |
| --- | --- |
| Exempt the user `archive` from its share | The new story would be full for everybody else, and a provider may give a person that name. |
| Refuse before the story is closed | The command does not know the running nodes' limit, and a court's ban must close the story anyway. |
