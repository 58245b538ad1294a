# Removing invisible characters from a headline could block the sign-off

**How it showed.** A developer who was looking for flaky tests found it. "invisible characters are shown…" failed once in a run of the suite, at a load of 70: the dialog
stayed open after Send. Forty more runs passed. The failure did not record what the dialog said, which it now does.

**Cause.** "Remove them" edits the headline and opens the dialog again. Listeners hear of that edit a microtask later,
so the new dialog said that the story had changed. If the page was moving to another node just then, it also refused to send.

**Fix.** The dialog opens after that microtask.

**Test.** "removing invisible characters between two nodes…", in `sign-off.test.ts`, which failed without the fix.

**Cost.** None.
