# Upgrading a used cluster, and first use

A cluster that release 0.1.0 (a18607f3) had used was upgraded by the changelog alone, and lost nothing. Nor did a rolling upgrade under typing.
The runs found one wrong answer, a time in the audit, and several gaps in the instructions.

Everything ran as real processes on three shared cores, with Chromium, so the times say nothing of speed. The new build was the archive of
38992134, unpacked into a path with a space and started through a link. The scripts were thrown away, since `old-stores.test.ts`, `UpgradeTest`
and `ReleaseTest` cover the same ground in the suite.

## From 0.1.0

Three old nodes got 109 stories, one of two million characters, and a comment, a correction, a hold, two kills, three embargoes, an archiving, a
revocation, two cursors and a backup. With the nodes stopped, a Java laptop and two browser profiles typed on. One browser stayed open, and the other was closed.

| After the upgrade | Result |
| --- | --- |
| Each story's text, fields, version and sign-offs | The same |
| The old Java laptop | A retryable refusal, "upgrade this laptop". The new one sent its edit unasked. |
| The open tab, and the reopened browser | Both said "this tab is too old", and sent their edits after **Load the new editor**. So did keys typed after the notice. |
| Old tokens; the revoked one | Valid; 401 |
| Killed words; embargoed words | 410; 403. An embargo that ended after the upgrade went out then. |
| Old cursors | Each gave exactly the items after it. |
| An update, a release from hold and a kill of old items | Taken, and numbered on |
| The feed from its start | The same, less the kill of an item that never went out, as the changelog says |
| An old node on an upgraded folder | Exits with 1, and names both formats |
| The old backup, in a new cluster | Every story whole, and both live embargoed items held. The two laptops that signed in returned their own edits. |

A second upgrade broke the rules on purpose. It had six nodes with TLS and a laptop typing into 20 stories. One rack was killed with SIGKILL and upgraded alone,
then the others, and one node stayed dead until the end. `status` said `NO PROTOCOL IN COMMON` meanwhile. Every acknowledged key was there before the
laptop was upgraded, and all 1,258 afterwards. Two items had left their embargo under 0.1.0. One was killed before the upgrade and one after, and the customer got both
kills. Every node found two witnesses.

## Rolling upgrades

Twelve Java laptops, half of each build, and a browser each typed five keys a second into one story. An editor signed off and a customer polled every second.
Each of three nodes was restarted once `status` passed.

| From | To | Keys | Lost or refused | Sign-offs | Missing from the feed | Worst save, ms |
| --- | --- | --: | --: | --: | --: | --: |
| 38992134 | 8c1e0fd2 | 5,807 | 0 | 58 | 0 | 681 |
| 38992134 | 0ee0b106 | 4,702 | 0 | 52 | 0 | 691 |

Both came before the last changes to relaying pages and to a node's start, across which no rolling upgrade was run.

## First use

- `./quillhouse up` on a fresh clone printed its links after 44 s, with Maven's and npm's caches already full. From the archive it took 8 s. Two browsers saw each
  other's typing, Ctrl-C left no process, and a second `up` found the story.
- 108 checks of the commands, the HTTP statuses and `quillhouse laptops` ran against the archive. Three failed, each by a wrong expectation of ours. `field` also
  replies with `was`. Another user's `private-…` id gets 404. And `?copy=local` gives 200 on a guest that has the story in memory.
- From the manual we ran a new disk, `history`, `revoke`, `archive --without`, `cluster add` and `retire`, a push to a customer, and the loss of the site with `backup --follow`.
  A story saved 3 s before every node was killed was in the restore.
- Not run: `systemctl`, Prometheus, a balancer, a sign-in provider, and more than one machine.

## Repeated on later builds

| Build | The upgrade and restore | The upgrade that broke the rules | The commands, HTTP and the lost site |
| --- | --- | --- | --- |
| 0ee0b106, as an archive | Passed | Passed | Passed, with those three expectations corrected |
| 33a32909, as a checkout | Passed | Not run | Not run |

## What we tripped over

| What | What we did |
| --- | --- |
| The audit dated each first release from 0.1.0 five minutes early, before the story was written. That release kept no node's time for one, so it is read as the earliest possible. | The audit uses the signer's time for those. `old-stores.test.ts` failed first. |
| operations.md showed a rack-by-rack upgrade to 0.2.0, which is the one release that cannot have one. | It says so now. |
| The changelog's steps were in no order, and the one that must come first was near the end. It left out the new alerts, groups in tokens, and private ids. | They are a numbered list. |
| The old `backup` against new nodes tries for two minutes, and then blames two homes. The old `status` and `cat` work, so nothing warns the operator sooner. | The changelog names it. The old command cannot be changed. |
| losing-the-site.md never mentioned `copy.keys`, so an operator who moved the folder would have left the receipt keys behind. | It does now. |
| Restoring that folder said that its last 18 bytes were "unfinished or damaged". The follower had begun a part when the cluster died. | The page says that this is normal. |
| `status` took 20 to 28 s to pass after a restart, on full processors. The manual said "a few seconds". | Corrected. |
