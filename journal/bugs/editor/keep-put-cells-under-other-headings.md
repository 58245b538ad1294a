# Keep put a row's cells under other headings

**Found by** an independent tester, in Chromium.

**How it showed.** Ana changed a figure offline while Ben added a column. The merge was right, and had a card. Ben kept Ana's wording, which took the new column out of that one row.
So 32.7 stood under Swing and 22 under Share, and the card was checked. A deleted column came back into one row in the same way.

**Cause.** A wording has the tabs of its writer's screen, and Keep is exempt from the rule for tables, since it must give exactly that wording.

**Fix.** A wording that adds or removes a tab can be kept only if the table's other rows still have the tabs that they had on that screen (`kept-rows.ts`). Otherwise the card says why, and has no such button.
Refusing every wording with other tabs was rejected: when two people pad one short row, Keep is the only thing that takes the second padding out.

**Test.** `changed-tables.test.ts`, "a row's wording from before a column was added cannot be kept". It failed before the fix.
