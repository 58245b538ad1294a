# Four groups of fixes that are written, but not merged

None has passed the suite or been tried by an independent tester. Apply each with `git apply --3way`, and delete it here once it is merged.

| Patch | Against | What it aims at | Known state |
| --- | --- | --- | --- |
| [suite-fixes.patch](suite-fixes.patch) | 768b2789 | Fixed seeds for the web, and four other causes of failures by chance | Some of the changed tests were run. It may add 10 to 15 minutes to the suite. |
