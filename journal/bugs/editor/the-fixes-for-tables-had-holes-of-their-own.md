# The fixes for tables had holes of their own

**Fixed, but for the last.** All were found within an hour of the fixes, and none was released.

| How it showed | Found by | Cause and fix | Test |
| --- | --- | --- | --- |
| Typing "-" and pasting "3.2" gave "3.2", with no notice. Release 0.4.0 was right. | An independent tester | A value that would run into a cell's words was taken for a whole cell. Only a bare figure replaces another. | "a pasted figure keeps the sign" in `pasted-rectangles.test.ts` |
| Two columns were swapped by a paste while a row was added, and 700 seats went out. | The same tester | Only a step on a tab changed the columns. A step in the headings does too. | `TableCrossingsTest.aChangeOfAHeadingCrossesAFigureInAnyRow`, and the oracle |
| A digit landed after two new paragraphs, or a later paragraph hid it, and the table went out without it. | The oracle at seed 23,058, and reading | Only one line and one break beside the table were compared. | `aDigitThatLandsBeyondSeveralNewParagraphsIsFound` |
| The fault run and the independent check no longer met the refusal. | The same tester, as second reader | We had taken the tab out of their races, which narrowed their workload. It is back, and both check the table and demand that it then goes out. | `wordsAreRefusedForATableOnlyInAStoryWithATabAndNeverAfterTheirCheck` |
| A row that missed a new column is not refused once a paragraph has cut it off. | The oracle at seed 55,287 | **Open.** The two halves are judged apart. They could be judged together if neither's rows were made in sight of the paragraph. | `CutOffRowTest`, which is expected to fail |

A small fault run of three nodes met no refusal in 53 sign-offs, since the tab is followed at once by a line break. With every story made one line with a tab, it met seven refusals. All five checked requests that were answered went out.
