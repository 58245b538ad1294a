# A tab sent most of an upload again while it dialled the node that had it

**How it showed.** On a busy machine, "an upload that breaks off" in `cluster.test.ts` failed in
about half of its runs.

**Cause.** After a break the tab may reach another node first, and then dials the one that has its
parts. Meanwhile it uploaded to the first at full speed, which also kept that dial waiting.

**Fix.** Only the first part goes until that dial has ended, or for 2 s.

**Test.** `large-edit.test.ts`: "after a break, an upload waits a moment for the node that has its
parts". The Java laptop had the same fault, and has the same fix and test in `LargeEditTest`.

**Cost.** An upload can start 2 s later if that node is silent.

**A second cause**, in 3 of 25 runs. When the whole line breaks, the tab first moves to its standby,
which then breaks too. That made it forget which node had the parts. It now remembers until it has
reached that node, or another has answered after the dial ended. The test is in `slow-line.test.ts`:
"an upload returns to the node that has its parts, although the standby broke too". The Java laptop
now remembers too (`LargeEditTest`).
