# A reporter made an audit unreadable

**Found by** an independent tester, with a client of their own.

**How it showed.** She typed 1.8 million characters, each stamped ten minutes after the last. `quillhouse audit` of that story then failed on every node.

**Cause.** Each jump of a laptop's clock made a line, so the writer chose the size of the answer.

**Fix.** A user has at most 1,024 lines for their changes. Past that, each line stands for a longer stretch and says how long, so every change is still covered. Other users' lines do not change.

**Test.** `ChangeLinesTest`.
