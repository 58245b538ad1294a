# "For me" listed stories that had been sent

A sign-off, a kill and a spike now set the state to a plain `draft` after taking the hand-ins back. Only take-backs that nothing follows send a story back. A story that 0.2.0 sent stays listed until its state next changes.

**How it showed.** Two independent testers found it. Every story that an editor sent from the page appeared in its reporter's list.
Reading also showed that [only one of two reporters](returned-copy-reached-one-reporter.md) got a returned story, and that [a slow clock](a-slow-clock-lost-the-last-word.md) kept a reply from being the last word.

**The cause.** Sending and sending back wrote the same value.

**The test.** `AddresseesTest`, and `story-state.test.ts`, "a story that was handed in offline…".
