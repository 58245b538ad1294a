# Keys on suggested words changed the story

**Found by** an independent tester, in Chromium against three real nodes.

**How it showed.** A double click on a colleague's suggested 13 and the keys 14 saved "1214people". Backspace after suggested words took the real full stop.

**Cause.** Both ends of the suggested words are one position in the story.

**Fix.** [The caret has a side](../../decisions/a-caret-has-a-side.md), and such keys are refused.

**Test.** `suggestion-rules.test.ts`, "keys on suggested words".
