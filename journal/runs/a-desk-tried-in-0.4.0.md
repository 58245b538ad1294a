# The page, takes, import, erasing and keys, tried as a user

An independent tester, who wrote none of the product, followed the manual at c6f06538 on real nodes and in Chromium. **Three kinds of table edit left a wrong figure with no card, a killed take was offered again as new, and import misread three kinds of story.**
Erasing left a name that was in a take's title, until the manual's last step showed it. The old key opened nothing. [The fixes were tried later](#the-fixes-at-266f55ff).

Each job ran once, on six shared cores of a full machine, so nothing here is a timing. The scripts are in [a-desk-tried-in-0.4.0](a-desk-tried-in-0.4.0).
`erasing.mjs` judges itself. `page.mjs` and `takes.mjs` only print what happened, and the tester read that, with some of the screenshots.

## The page

`page.mjs` has 114 jobs for two editors, with a real pointer, real keys and the real clipboard. In many, one editor is offline for a while.
They repeat most of the faults that 0.3.0 had in tables, undo and suggestions, and **none of those came back**. Every press took what it was aimed at, while a paragraph, a row, a wider column or a longer headline moved it.
No undo took back a colleague's words. Every merge that changed a word had a card.

| Job | Find |
| --- | --- |
| `keep-ana-columnBesideFigure`, `keep-ana-figureInDeletedColumn` | **Wrong figure.** One editor changes a figure offline, and the other adds or deletes a column. Keep gives that row its old columns and checks the card, so 32.7 stands under Swing. |
| `aimedPasteWhileRowGoes`, `aimedTabWhileColumnGoes`, `aimedDownWhileRowGoes` | **Wrong figure.** A paste, Tab or Down comes just after a colleague has deleted a row or a column. It replaces another cell's figure, with no card or notice. |
| `T10cell` | **Wrong figure.** In History a double click on 9,850 selects 850, and that is restored. |
| `tabAsText` | A tab that comes as text, or is pasted alone, empties two cells with no notice. |
| `noticeOfChangedSelection` | Typing over a selection that a colleague has replaced gives "1314" with a card, but without the notice that the manual promises. |
| `suggestRowThenNewColumn` | A suggested row can be accepted with the old columns. A card opens. |
| `signsAndFigures` | A double click leaves a figure's minus sign, so typing -4.0 gives --4.0. |

## Takes, import, search and the first page

`takes.mjs` has two editors send nine takes, with updates, corrections, a hold and kills. Numbers rose by one, both formats had them and the takes' own headlines, and each edit inside a take showed "changed since sent". An overlap needed its confirmation.

Import and search were tried by hand. All five of IPTC's NewsML-G2 examples were refused as XML. Of 75 ways of saving a ninjs story or a text, each gave the right story or was refused. The 15 refusals that the tester read named the field or the character.
About 30 stories with awkward HTML or fields came back the same from an export and a second import. `import` named each bad file, and a second run made nothing twice.
Of over 40 searches, those for German and French endings, elisions, ß and œ were right, and so were phrases in English quotation marks.
The first page fits 11 stories in 1366 by 657 pixels, and 12 would need about 700. The down arrow reached the first story, and the focus stayed on it while newer ones came.

| Find |
| --- |
| **After the last take is killed, "All that is new" begins with its words**, and the customer got them again. The only guard was the general warning that an item had been killed. |
| A take that is cut and pasted loses its margin, or its label goes to the next paragraph. Moved to the end, it went out twice with no warning. |
| A sentence that is added to a take's last paragraph is said to be "in take 1 already", though it never went out. |
| The dialogs of a kill and a hold list the other takes out of order, and without their first words. |
| **Import took a summary in place of the body with the role `main`.** |
| **It split a sentence into paragraphs at each unknown tag**, so 3½ in MathML became 3, 1 and 2. **A micro sign in the font Symbol became "m".** |
| German and French quotation marks make no phrase, and `1200` finds neither "1.200" nor "1 200". |
| `/text` stores two of IPTC's examples, which have no XML declaration, as a story's words. |

## Erasing and keys

`erasing.mjs` has six nodes, 300 older stories, two push customers, a follower and six typists. One customer refuses all pushes until after the purges.
The name is in text, deleted keys, fields, a link, a comment, a suggestion, reasons, a take's title and an import's `uri`. Its stories are open, restricted, private, embargoed or already archived. One node is down from before the first `archive` until after `keys drop`.

`Traces.java` is the tester's own decoder. It reads raw bytes, the keys and values of every table, the index's terms and deleted documents, and whatever inflates from any offset. Before the purge it found every kind, except the reason of a refused sign-off, which `grep` did not find either.

| Check | Result |
| --- | --- |
| One pass of the manual leaves nothing for `grep` | **Failed.** A correction from the new story repeated the take's own title. A second pass removed it. |
| `purge` names the node that is down, and finishes when it is back | Held for 11 stories |
| No route, search, feed or late push has the name | Held |
| Nor has any node's folder, log, copy of the cluster's folder, the follower, a later backup, or a restore of an earlier one | Held |
| After `keys drop`, the old key opens no route, and five commands with it fail | Held |
| A laptop, a `tail`, a follower and a node on the old key get no later word, and the laptop writes none | Held |
| Cursors and pushes go on, and the late node rejoins once it has the file | Held |
| All 18,464 typed characters are saved, and no typist is refused | Held |

A Java laptop that was online, and never opened the story again, kept the name. The manual's table says so, but the list that `purge` prints does not.

## At 66139bfe

Import now read the fraction, the unknown tags and the micro sign rightly. The tester did not see the fix for the main body work, and no other find had its fix yet.
The jobs `D1`, `D2`, `D3`, `S6` and `S10` ran only on this build, and held. A held item now has Correct, though **Lift the hold** still offers changed words as a plain release, and shows the change.

A second run of `erasing.mjs` was stopped at its first purge, for lack of time on full cores. So three later changes to the script have not run to their checks:
it asks the routes in parallel, keeps a long poll with the old key open through the drop, and makes the restore that was first done by hand. In the first run that poll may have ended before the drop, so it showed nothing.

## The fixes, at 266f55ff

A second tester ran the jobs of each find again, and ten neighbouring ones, whose names begin with `near`. `words.mjs` has import and search. Each ran once, on cores as full as before.

| Find | Now |
| --- | --- |
| Keep gave a row its old columns | Keep is not offered, and the card stays open. |
| A paste, Tab or Down after a row or a column went | Refused with a notice. So are Up, Shift+Tab, a pasted row, and a move past a new row. Tab still works beside a changed figure, and 2.5 s after a column went. |
| A double click in History, or on a figure with a sign | It takes the whole figure, and leaves the hyphen of 3-1, 10-12 and COVID-19. |
| A tab as text, and typing over a replaced selection | The first is refused, and both have a notice. |
| A suggested row that is accepted with the old columns | Unchanged. It has a card. |
| Killed, moved and extended takes | None is offered again as new, each keeps its margin, and a later sentence is new. The dialogs list takes in order, with their first words. |
| A summary in place of the main body | The main one is taken. A lone body is taken whatever its role, which the manual now says. |
| German and French quotation marks, and 1.200 | Found rightly, in nine searches |
| XML with no declaration | Refused |
| A take's own title after a purge | One pass of the manual now leaves nothing. |
| Twelve stories on the first page | **Still 11** at 1366 by 657, by its writer's word |

`erasing.mjs` ran whole on the new store of archivings, with the long poll and the restore, and **every check held**. All 24,379 typed characters were saved, and the decoder found the name in no file.

The tries found three more faults.

| Find | Now |
| --- | --- |
| The new guard of tables refused a caret's move that the page made itself. After her suggested row was accepted, its writer got a needless refusal, and saw that row twice. | Fixed, and tried at 5cdff7fa |
| With Suggest on, a pasted column went past a row that had just been deleted, and suggested 9,900 for the wrong party with no notice. | Refused at 5cdff7fa |
| `/text` stored XML that begins with a comment. | Refused at 5cdff7fa |

## Not tried

Firefox, a real phone, input methods, a screen reader, TLS, changing certificates, a restore that keeps customers' tokens, and what a browser's storage has after a purge.
Nor were ten of 0.3.0's thirteen faults on the desk and the wire, a rejection while its writer types, the rate of import, or the rebuilding of an old index.

The tester's first script sent Tab as text and Redo as Undo. The first led to the find `tabAsText`. Both were mended, and those jobs run again.
