# The dialog said "Nothing was sent" of a sign-off that went out

If a sign-off went to more than one server, a refusal now leaves it in doubt. The dialog says that it may still go out.

**Found by** a tester, by reading, and then staged in a browser.

**Cause.** When a server fails, or is silent for 1.5 s, the page sends the same request to the next, and takes the
first answer that is not a 5xx. If that was a refusal, such as a 401 for a token that had just expired, the dialog took
it for the fate of the sign-off. But the first server could have saved it, or be about to.

**Fix.** `SignOffs` counts the servers that a POST went to, and with more than one it throws `RefusalInDoubt`. The form
treats that as it treats a refusal after an unanswered try.

**Test.** `sign-off.test.ts`, "a second server's refusal". Before the fix the item was on the wire, and the dialog said
"Nothing was sent".

**Cost.** A browser cannot tell a server that is down from one that hung up after the request. So an ordinary refusal
just after a failover also says "may still go out", and the editor must close the dialog to change the reason.
That is [no longer so of a 422](a-kill-in-doubt-was-refused-for-ever.md).
