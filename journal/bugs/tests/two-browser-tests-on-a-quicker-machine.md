# Two tests of the editor failed on a quicker machine

Both failed in one run of the whole suite.

**`suggestion-oracle.test.ts` replaced the word after a suggestion.** It double-clicked on suggested digits under half a second after they had come. The page takes such a press to be aimed at what stood there before, as it should.
It failed again when run alone, and passed once a screenshot delayed the click. The editor in the test now reads the screen for a second first. Its oracle is unchanged, and [a second reader](../../runs/changed-tests.md) found it as strict.

**`cluster.test.ts` saw no progress between 0.3 and 0.7 in a catch-up.** A node counted only sealed pages in what remained. In three of seven runs the paste was not yet sealed, so the progress stood at 0 and passed through 0.5 only for its last chunk.
The test needed that one value to be seen before the story went live. A node now counts unsealed steps too, for laptops (`CatchUpProgressTest`, which failed before).
We did not reproduce the failure itself, so this cause is likely and not proved. A bulk merge that takes all chunks at once could also skip those values.
