# A merged sentence had no mark if one of the two edits lay just outside it

An edit beside a sentence now counts as a change to it if, for somebody who was unaware of that edit, the sentence
would begin or end elsewhere without it. So does a colleague's delete in words that the sentence was typed over.

**Found by** a tester, who used two browsers in plain ways, and wrote a fuzzer with an oracle of their own: every
sentence of the merge that neither writer ever had must be marked.

| Was | Ana | Ben | Merged, with no mark or warning |
| --- | --- | --- | --- |
| Police denied the report. It said Smith took bribes. | cuts "the report. It said " | cuts the first sentence | Smith took bribes. |
| The toll is 12.¶ | retypes the line, with 14 | retypes the line, with 15 | The toll is 14.¶The toll is 15.¶ |
| Smith resigned on Monday Jones stays. | makes Smith Brown | presses Enter before Jones | Brown resigned on Monday |

**Cause.** Each edit at a sentence's edge was judged only in its own author's text. Ben cut a whole sentence, but for
Ana those words were the start of hers. Splits were recognised by guesses about who typed which character first. The
model test accepted any wording that was *part* of a text on some screen, so it passed all three.

**Fix.** `bordering-effects.ts` undoes, for each writer at a sentence, what they were unaware of beside it, and asks
the sentence rule whether the border is still there. It only adds effects, so no earlier mark is lost.

**Tests.** `clash-marks-wording.test.ts` has the tester's oracle, on 3,000 fixed seeds. It counted 158 missed
sentences before, and none now, nor with `RUNS=40000`. `clash-marks.test.ts` has the three cases.
The tester's own fuzzer, in a browser, finds none in 1,200 cases. It still reported 13 until its search was corrected: it
looked for the mark of a fragment such as "." at the first "." of the passage.

**Cost.**

- Of 1,000 pairs of writers who keep to two neighbouring sentences of one line, 17 get a mark (before: 8), and 2.0% in a
  longer run. With a line break between them none of the 1,000 does.
- Only the neighbouring sentence is read. So two or more sentences that are typed right in front of one that a
  colleague is changing mark it, in case they split it.
- A change rescans five sentences, where it rescanned four. A first review of 8,000 sentences with 6,000 edits by 20
  people took about 0.75 s of CPU in Node.js (before: 0.4 s), on a busy machine, and gave the same number of marks.
  Skipping sentences that lie among one person's words did not help there, and was undone.
- These marks offer no one-click wording, and a sentence that was checked before this fix can be marked again.

**Attempts that failed.**

| Attempt | Why it failed |
| --- | --- |
| Mark what no writer's text had as a sentence (reasoned, not built) | A later key by anybody who has both edits would clear the mark. |
| Only undo what was concurrent | It put a deleted word back inside a passage that had since been cut, and marked the sentence after. The border must also be missing from the writer's own text. |
| Take the writer's text as it was at that very step | Between the delete and the typing of one replacement, the border was there. Their edits within a minute now count as one. |
| Take what lies past a wholly new neighbour for a whole sentence | It missed a split before a name, and 1 of 40,000 random cases. |
