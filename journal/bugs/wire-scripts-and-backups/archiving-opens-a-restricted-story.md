# Archiving can open a restricted story

`archive --again`, and a restore that repeats an archiving, could each give outsiders a restricted story's words. Both are fixed,
as is a third such way.

**Found by** a tester who wrote none of the code, with ordinary tokens on three real nodes, at f3a97f68, 3b465e6e and ee8be83d.
Paths are under `/api/stories`. The causes come from reading the code.

## `archive --again` drops the successor's list

1. Write the open story `s`, and have `bob` type in it.
2. Run `archive s`, and restrict its successor to `ana`.
3. Run `archive s --again --without bob`.
4. As an outsider, `GET NEW/text`. It gives 200 and the words. The command says nothing of the list.

**Cause.** `SuccessorText.of` takes the list from the archived story, and not from the latest in its line.
An outside editor's `PUT s/access` also succeeds after step 2, so that editor could probably choose the list that step 3 uses.

**Fix.** A successor takes the list of the story that it replaces, whichever story its text is from. A replaced story with no list may have been left
empty by a command that stopped, so it stands for those that it replaced in its turn. Intersecting every list of the line was rejected: a story that had
been handed from one user to another would have been closed to both. **Test:** `RestrictedStoryTest.archivingAgainKeepsTheList…`.

## After a restore, a successor's sign-offs are open

1. Write the open story `s`, with an embargo, and run `backup`.
2. Restrict it to `ana`, type a secret, and run `archive s`.
3. Restore the backup while the old cluster's folder exists, so that the archiving is repeated.
4. Sign the successor off under its embargo.
5. An outside editor gets 404 for `GET NEW/text`, but 200 and the secret for `GET NEW/sign-offs/ID/text`.
   `GET NEW/access` says `"restricted":false`, and an outside reporter can list the sign-offs. Restarting the nodes does not help.

**Likely cause.** `restore` writes the successor straight to the disks, so `AccessLists.onSaved` never makes the copy of its list that
those routes go by. A folder of `backup --follow` that had the archiving was restored correctly.

**Fix.** The cause was wider than archiving. A backup reads the copies of lists before it reads the stories, so any story that was restricted in between
came back in the same state. Now a restore works the copy out from every story that it writes (`RestoredLists`), while it adds up the digest.
**Test:** `RestoredRestrictionTest`.

## Smaller finds

The first three are [fixed](../../decisions/restricted-stories.md#the-list-comes-first-and-is-fresh).

- **A restricted story's archiving is told to outsiders.** Restrict `s` and archive it. An outsider's `GET s/text` gives 403, "It carries on as …",
  and so does a laptop's `open`. `Router` asks about archiving before it has the list.
- **An item that never went out is not always 404.** Sign a restricted story off under embargo. With the sign-off's id, a `wire` token gets 403, "This is under embargo".
  After a restore has held the item, outside staff get 410, "withdrawn while under embargo". Neither has any words.
- **`GET s/homes` can answer a removed user.** Pause a node, remove the user, ask that node and resume it. It gave 200 in four of six tries, and
  once just after a start on an empty disk. The route goes by the node's own disk.
- **The audit shows a `share` that nobody made.** Back up an open story. Restrict it with `bob` at `write`, have his laptop open it and go offline, and remove him.
  Restore, and connect his laptop. `audit` has `bob`, `share`, `{"users":{"bob":"manage"}}`, with or without receipt keys. It is the node's stand-in for the lost list.
  Fixed: the audit now calls that `lost-list` (`RestoredRestrictionTest`).

## Fixed: the archived id gave away the successor's sign-offs

Archive an open story, restrict its successor, and sign that off under embargo. Through the old id, a reader could list the sign-off with its headline, and
an outside editor could read its words and kill it. An editor who was removed from the successor could read them too. Since ee8be83d these get 404.

## What held

- Outsiders of each role, and a removed user, got no words from any route of a story, on any node. Lists, search, counts and "For me" dropped it at once.
- A removed user's eight laptops got no later key in each of five rounds, four with a node paused and one with a node killed. Three could use a standby,
  and two were offline. Only the one with unsent words kept its copy. The rounds were run on two builds.
- Presence stopped with the removal. A story that was begun privately and offline stayed private, and so did its successor.
- A node that refilled an empty disk, partly by ranges, gave a removed user no words.
- Words that were written under a lost list came back only into restricted drafts: from a file with and without receipt keys, and from a followed folder.
- The audit had the opens, reads, rows of lists, changes, shares and sign-offs, and an admin's local read. It survived each restore.

**Not tried:** the browser, sign-in's groups, comments and mentions, pushed delivery, guest nodes, cuts in the network, heavy load, and a backlog large enough for sealed pages.
Backups, restores and presence were run at f3a97f68 only.

**A wrong guess.** One run seemed to give a removed user later keys. It had reused story ids in a restored cluster, which held the marker text already. A new cluster showed nothing.
