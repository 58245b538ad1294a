# A kill that was left in doubt for five minutes could not be sent from its dialog

A 422 now ends the doubt. The dialog says that nothing was sent, and the next press makes a new request.

**Found by** a tester of [the fix for "Nothing was sent"](nothing-was-sent-after-a-second-try.md), from a lead by
reading. A kill got no answer, and the editor pressed the button again five minutes later. Each press was refused for
its old `signedAt`, and the dialog said "Your earlier try may still go out", though it never could.

**Cause.** After an unanswered try the form kept the same body through every refusal. But a 422 means that no attempt
with that body [has gone out, or ever will](../wire-scripts-and-backups/a-refused-retry-went-out.md).

**Fix.** `SignOffs` throws `FinalRefusal` for a 422, however many servers it asked, and the form drops that body.
Other refusals, such as a 401, still leave an earlier try in doubt.

**Test.** `sign-off.test.ts`, "until it was too old". Before the fix it said "may still go out". The test gives the 422
itself, so as not to wait five minutes.

**Cost.** None known.
