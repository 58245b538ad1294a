# A story with too many sign-offs refused kills

**How it showed.** In a unit test, an editor filled a story with releases, and held each with the longest
reason. After that nobody could kill any of its items.

**Cause.** The [bound on a story's sign-offs](many-sign-offs-stopped-the-feed.md) had one ceiling for
holds and kills, and a reason can weigh twenty times as much as the release that it follows.

**Fix.** A kill of a live item has no ceiling. From 3.5 times the limit for words, holds are refused, and a
kill's reason must be short. So the remaining kills weigh little more than the words did, and the story can
still be loaded. Requests that pass the check at once all take room, so from then on an editor whose repeated
kills weigh an eighth of the limit is refused. Nobody else is.

**Test.** `SignOffLimitTest.everyItemCanStillBeKilledWhenAnEditorHasUsedUpTheRoom` and
`anEditorWhoSendsEachKillManyTimesAtOnceIsStoppedAndNobodyElseIs`.

**Cost.** Holds end at 56 MB and not at 64.

**Not covered.** Nothing refuses a vote, so [votes can outgrow the bound](votes-outgrew-a-storys-sign-offs.md).
