# After a restore, a reply was shown to nobody

A thread now also shows the replies to its comment's lost forms.

**Found by** a tester of the clients, by reading. Ana commented, Ben replied, and a restore lost both. Ben's laptop came back first, and
sent his reply as it was. Ana's then made her comment again, under a new id. Both said "Saved", and the reply was on no screen.

**Cause.** `Threads` went by the id that a reply names, and did not read the recoveries' notes.

**Fix.** A thread takes the replies and resolves of its comment's other forms, unless such a form is in the story itself. So a false
note cannot move a reply from one comment that people can see to another.

**Test.** `comments.test.ts`, "a reply that is back…", in both orders.

**Cost.** In a story that has had a recovery, each new comment costs a pass over its threads.
