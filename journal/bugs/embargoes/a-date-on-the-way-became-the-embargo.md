# A date that a reporter only passed through became the embargo

An independent tester, as a reporter, changed 9 January, 6 PM to 10 January, 9 AM. The story ended with 9 PM, and a notice said that nothing had changed.

**Cause.** Each key was saved. Before the "A" the field read 9 PM, and a reporter may not make an embargo earlier again.

**Fix.** A date is saved when its user leaves the field or presses Enter. Only an editor's later time is saved at once.

**Test.** `sign-off.test.ts`, "a reporter's new embargo is the date that he ends with…".
