# Not landed: a user rests after a costly message

One user's attack [has others told that the desk is busy](../bugs/quotas/an-attack-has-others-told-that-the-desk-is-busy.md), in bursts of two seconds. That is just the burst of the core's time that a user is allowed.

With [the patch](resting-after-a-costly-message.patch), a message of over 16 KB that takes 5 ms of the core's processor time has its user wait for three times as long.
We ran the attack `kept-versions` three times against each build, on one of three real nodes that shared three cores, while another user typed there.

| The other user's keys, ms | Before | With the patch |
| --- | --- | --- |
| The median | 22, 12, 15 | 32, 16, 12 |
| The worst | 251, 254, 217 | 357, 99, 187 |

That is no clear gain, so we left it out. No key waited the 500 ms that cause the notice, in either build, so this scene does not show the bug.
Part of an open's work comes after its read quorum, where the patch does not see it. The patch does nothing for `unread-edits`, whose work is in a broadcast.
