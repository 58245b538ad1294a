# A repeated PUT got a tag that no text had had

The tag in a PUT's answer now counts the story's writes up to that PUT's own. It used to count all that there were by the time of the answer.

**How it showed.** In seed 6102 of [the independent check](../../runs/promise-checks.md), one answer of 37,325 broke D2. A PUT waited at a paused node, and landed through another as write 48.
Two more writes followed. The first node woke, knew the request as a repeat, and answered with the sent text's hash and the count 50.

**The harm.** No text was wrong. But had write 50 put the same text back, that tag would have been current, and so have vouched for two writes that the script never saw.

**The test.** `ReplacementTest.aRepeatGetsTheTag…` failed first. The fix is later than the build that the check ran.
