# Bugs, and what found them

We record every bug in code that had been committed or was thought finished, with its cause and with
what found it. Those that were found at commit dde8ae29 or later have an entry each, listed by area.
The README's known issues say which are still open.

## Replication

- [A large paste left a gap in a snapshot](bug-gap-in-a-snapshot.md)
- [A home that took its slot back dropped saved steps](bug-returning-home-dropped-saved-steps.md)
- [An old pledge came back, and a clone's words were saved twice](bug-stale-pledge-doubled-words.md)
- [A newcomer that restarted was complete without its sources' pledges](bug-newcomer-missed-a-pledge.md)
- [After a blackout, an old disk made the good ones drop saved steps](bug-an-old-disk-made-good-ones-drop-saved-steps.md)
- [An old disk with a pledge in dispute went without a longer one](bug-an-old-disk-went-without-a-longer-pledge.md)
- [A newcomer inherited a quarantine before the saved steps, and went without them](bug-quarantine-before-the-steps.md)
- [A refilled home counted what a source said before it knew of the new disk](bug-proof-before-the-news.md)
- [A home dropped steps for a held edit, and left its subscriptions open](bug-dropped-steps-left-subscriptions-open.md)
- [A large story might never load again](bug-large-story-never-loaded.md)
- [A snapshot took a rival from a former home, and saved steps were dropped](bug-a-snapshot-took-a-rival-from-a-former-home.md)
- [A story whose log needed over 5/8 of the heap did not load](bug-large-log-never-loaded.md) (open for small heaps)
- [`cluster recover` ignored the former home, and saved a second content](bug-recover-ignored-the-former-home.md)
- [`cluster recover` went on without a former home that was switched off](bug-recover-went-on-without-a-former-home.md)
- [`cluster recover` forgot the home before last](bug-recover-forgot-the-home-before-last.md)
- [A `cluster recover` or `retire` that had been given up was carried out later](bug-a-late-recovery-gave-up-disks.md)
- [After `cluster recover`, a guest went on serving lost edits as saved](bug-a-guest-outlived-a-recovery.md)
- [After `cluster recover`, words that were killed under embargo went out](bug-a-recovery-undid-a-kill.md)
- [After `cluster recover`, new sign-offs never reached customers](bug-the-feed-split-after-a-recovery.md)
- [After `cluster recover`, an item's words answered 503 for ever](bug-lost-words-stopped-customers.md)
- [A backup that was taken during the repair of the wire let killed words out](bug-a-backup-missed-the-repair.md)
- [A disk that was given up brought back a kill that customers never got](bug-a-given-up-disk-brings-half-a-kill.md)
- [After `cluster recover`, an item that went out could be called withdrawn](bug-lost-votes-withdraw-what-went-out.md)
- [A home waited for a dead former home, and `--without` could not end that](bug-a-rebuilt-shard-waited-for-a-dead-former-home.md)
- [Two complete copies needed an operator when a newcomer and a home were lost](bug-two-copies-need-an-operator.md)
- [A node that rejoined with a quarantine needed an operator after one lost disk](bug-rejoining-with-a-quarantine-stalls.md)
- [Open: a cloned laptop in dispute saves nothing while a home is down](bug-clone-waits-for-the-third-home.md)

## Damaged and old disks

- [A story that no node can load keeps its shard from being refilled](bug-an-unloadable-story-stops-a-refill.md) (open)
- [Three damaged stores made an empty desk that called itself whole](bug-three-damaged-stores-made-an-empty-desk.md)
- [A store with a hole stopped its node at every start](bug-a-store-with-a-hole-stopped-its-node.md)
- [One flipped bit in the log gave old text](bug-a-damaged-log-gave-old-text.md)
- [A bad sector stopped its node again and again](bug-a-bad-sector-stopped-its-node.md)
- [A passing read error emptied two homes](bug-a-passing-read-error-emptied-two-homes.md)
- [A story that did not load stopped its node at every start](bug-an-unreadable-story-stopped-its-node.md)
- [A start that ran out of files made an intact folder a copy](bug-a-failed-start-broke-the-seal.md)
- [A disk whose reads hung went unnoticed](bug-reads-that-hang-went-unnoticed.md)
- [A restored snapshot gave old text](bug-a-restored-snapshot-gave-old-text.md)
- [Two restored homes lost saved edits in silence](bug-two-restored-homes-lost-edits-in-silence.md)
- [Two old disks gave old text, though the third home knew that one was old](bug-a-snapshot-relied-on-an-old-disk.md)
- [A machine that was reverted with its memory went unnoticed](bug-a-machine-reverted-with-its-memory.md) (open if its clock hides it)
- [Machines took themselves for reverted, or for copies](bug-machines-took-themselves-for-reverted.md)
- [An upgrade without a reboot could look like a revert](bug-an-upgrade-looked-like-a-revert.md)
- [The check's suspensions missed the nodes' new clock](bug-the-checks-suspensions-missed-the-new-clock.md)
- [Two snapshots that no peer can detect give old text](bug-two-snapshots-give-old-text.md) (open if restored in place)
- [After a reboot, late news of an old rollback voided a good mark](bug-a-reboot-let-old-news-void-a-mark.md)
- [A blackout during a move needed an operator](bug-a-blackout-during-a-move-needs-an-operator.md) (open for a node that rejoins)
- [One slow fsync stopped a node that was catching up](bug-a-slow-fsync-stopped-a-node-that-was-catching-up.md)
- [An older build opened a newer data folder, and left it looking damaged](bug-an-older-build-opened-a-newer-folder.md)

## ZooKeeper and membership

- [Adding nodes at once left one out of `cluster.json`](bug-two-additions-lost-a-node.md)
- [With host names, ZooKeeper never formed](bug-zookeeper-never-formed-with-host-names.md)
- [`status` passed while no dead node could be replaced](bug-status-passed-without-zookeeper.md)
- [Two retirements at once left ZooKeeper with two members](bug-two-retirements-left-zookeeper-two-members.md)
- [Two retirements across a cut took a rack's last node](bug-two-retirements-across-a-cut.md) (open if a disk is lost too)
- [A retirement's reservation was granted although it could not be saved](bug-an-unsaved-reservation-was-granted.md)
- [A damaged snapshot of ZooKeeper went unnoticed](bug-damaged-zookeeper-snapshot-unnoticed.md)
- [One flipped bit in a roster spread to every node](bug-flipped-bit-in-the-roster-spread.md)
- [A first set-up that was stopped left a folder that `up` refused](bug-a-stopped-set-up-spoiled-its-folder.md)
- [`init` and `up` overwrote the keys of a cluster that had lost its `cluster.json`](bug-a-new-cluster-overwrote-old-keys.md)
- [`archive` and `revoke` hid a node's reason for refusing](bug-commands-hid-a-refusal.md)
- [Two `archive` commands at once wrote both of their texts](bug-two-archivings-wrote-both-texts.md)
- [After a restore, a repeated `archive` misplaced corrections](bug-a-repeated-archiving-misplaced-corrections.md) (open if the story had changed)
- [Open: `archive` carried on only the start of a story that was nearly full](bug-a-full-story-was-carried-on-in-part.md)
- [`cluster recover` kept an archiving and lost its successor](bug-recover-lost-a-successor.md)
- [Nodes could start after `restore` was killed while it opened their disks](bug-nodes-could-start-while-restore-opened-their-disks.md)
- [A new node at a retired node's address could not be reached](bug-reused-address-could-not-be-reached.md)
- [A taken ZooKeeper port leaked files and threads](bug-zookeeper-retries-leaked-files.md)
- [A wiped member of ZooKeeper was slow to rejoin](bug-wiped-zookeeper-member-slow-to-rejoin.md) (open if a second host dies first)
- [Restarts of a ZooKeeper host put off a dead node's replacement for ever](bug-restarts-put-off-a-replacement.md)

## Callers and quotas

- [Forty readers ended a node with a small heap](bug-forty-readers-ended-a-small-node.md) (open)
- [A stranger's body became the start of another user's request](bug-body-taken-for-a-request.md)
- [An address that nobody had verified could sign in](bug-unverified-address-signed-in.md)
- [Pipelined requests of tiny headers killed a node](bug-pipelined-headers-kill-a-node.md)
- [Closed connections used up a quota for good](bug-closed-connections-leak-a-quota.md)
- [Bodies sent a byte at a time used up a node's direct memory](bug-slow-bodies-keep-their-buffers.md)
- [Abandoned PUTs killed a node](bug-abandoned-puts-kill-a-node.md)
- [A forged vote made a user's PUTs to a story loop](bug-forged-turn-stops-puts.md)
- [A stranger kept everybody from the editor and from signing in](bug-strangers-block-page-and-sign-in.md)
- [A flood through the balancer closed honest new connections](bug-honest-new-connection-closed.md)
- [Two offers of unfinished edits stopped a node's core for minutes](bug-unfinished-edits-stop-the-core.md)
- [Opening one's own story many times killed a node](bug-subscriptions-keep-uncounted-authors.md)
- [A reader filled the homes' memory through guests](bug-guests-fill-the-homes.md)
- [A guest refused an editor's stories on an idle desk](bug-guest-refused-stories-on-an-idle-desk.md)
- [A PUT that came a line at a time was cut off](bug-streamed-put-was-cut-off.md)
- [PUTs that found no room were cut off, and not told "not now"](bug-crowded-puts-got-no-answer.md)
- [A slow client was cut off before it could read its 503](bug-slow-put-missed-its-refusal.md)
- [A reporter made a story that browsers did not open](bug-story-that-browsers-do-not-open.md) (partly open)
- [A robot's tally had its whole story marked](bug-a-tally-marked-the-whole-story.md)
- [A story within its limit could not be downloaded](bug-a-full-story-could-not-be-downloaded.md)
- [A story within its limit could not be read](bug-a-full-story-could-not-be-read.md)
- [A slow reader kept everybody else from long texts](bug-a-slow-reader-kept-others-from-long-texts.md)
- [A waiting read kept a story's fields in memory, uncounted](bug-a-read-kept-uncounted-fields.md)
- [Waiting reads of huge stories ended a node](bug-waiting-reads-of-huge-stories-ended-a-node.md)
- [Reads with `?copy=local` kept uncounted copies of a story](bug-local-copies-were-not-counted.md)
- [A big story that loaded slowly answered 503 to every retry](bug-a-slow-load-was-dropped-before-each-retry.md)
- [The ninjs of millions of control characters ended a node](bug-ninjs-of-control-characters-ended-a-node.md)
- [A busy robot was refused for good after 3.5 hours](bug-a-busy-robot-was-refused-for-good.md)
- [A paused node repeated a revocation, and voided the new token](bug-a-late-revocation-voided-a-new-token.md)
- [Reads of a huge headline ended a node](bug-a-huge-headline-ended-a-node.md)

## The wire, scripts and backups

- [A slow handshake made an old PUT look new](bug-a-slow-handshake-made-an-old-put-new.md)
- [Every backup to some shares failed at its last step](bug-a-backup-failed-on-a-share.md)
- [An older backup replaced a newer one](bug-an-older-backup-replaced-a-newer.md)
- [A backup had a successor, and not its archiving](bug-a-backup-spanned-an-archiving.md) (partly open)
- [An item that was killed under embargo went out](bug-killed-item-went-out.md)
- [An item that went out was called "withdrawn before it went out"](bug-item-that-went-out-called-withdrawn.md)
- [An item that was killed as its embargo ended reached only some customers](bug-late-kill-reaches-only-some.md) (open for a kill that is saved too late)
- [Many heavy sign-offs of one story stopped the whole feed](bug-many-sign-offs-stopped-the-feed.md)
- [A story with too many sign-offs refused kills](bug-a-full-story-refused-kills.md)
- [Copies of votes could outgrow the bound on a story's sign-offs](bug-votes-outgrew-a-storys-sign-offs.md)
- [One hour's embargoes could grow until they stopped the feed](bug-an-hours-embargoes-had-no-bound.md)
- [A retry was refused for lack of room, although its first attempt went out](bug-a-refused-retry-went-out.md)
- [After an outage, a kill that was sent again got 503 for good](bug-a-retried-kill-got-503-for-good.md)
- [After a restore, a refused sign-off went out, and one that had gone out was called withdrawn](bug-a-restore-lost-the-votes.md) (open after two lost disks)
- [An overdue retry sent stale words after a newer correction or a kill](bug-an-overdue-retry-sent-stale-words.md)
- [A request got 200 for a sign-off with another revision](bug-a-body-got-another-revisions-answer.md) (open for two spellings of one sign-off)
- [Sign-offs, even refused ones, could fill the disks past every quota](bug-sign-offs-passed-the-daily-limit.md)
- [One editor could fill a story's sign-offs, and keep colleagues from correcting it](bug-one-editor-filled-a-storys-sign-offs.md)
- [A hold that was sent twice let withdrawn words out](bug-late-attempt-undid-a-withdrawal.md)
- [After sign-offs had crossed, the desk showed the wrong state](bug-wrong-state-after-crossed-sign-offs.md)
- [A kill was refused because it followed withdrawn words](bug-kill-of-withdrawn-words-refused.md)
- [The release after a late hold had a lower revision than older words](bug-release-after-late-hold-ignored.md)
- [One sign-off stopped the feed for good](bug-one-sign-off-stopped-the-feed.md)
- [Sending a sign-off again broke a new embargo](bug-retry-broke-a-new-embargo.md)
- [A customer's made-up cursors slowed every key](bug-made-up-cursors-slowed-every-key.md)
- [An abandoned PUT replaced a later text](bug-abandoned-put-replaced-a-later-text.md)
- [A late PUT replaced a later one that had changed nothing](bug-late-put-replaced-an-unchanged-text.md)
- [A PUT that was held up before its node replaces a later text (partly open)](bug-late-put-still-replaces.md)
- [A PUT with `If-Match` deleted words that its script had not seen](bug-tagged-put-deleted-other-words.md)
- [A PUT of the headline, or one that got 412, changed the text](bug-refused-put-changed-the-text.md)
- [A revoked admin read and archived stories through a node that was down](bug-revoked-admin-gave-orders.md)
- [An empty disk vouched for a revoked admin](bug-an-empty-disk-vouched-for-a-revoked-admin.md)
- [A node with a damaged `orders.json` forgot every revocation, and still vouched](bug-damaged-orders-were-forgotten.md)
- [A node that is alone shows a revoked admin its own copies (open)](bug-revoked-admin-reads-local-copies.md)
- [A revoked user's edits are saved through a node that has not heard](bug-revoked-users-edits-saved.md)
- [A node that was cut off searched for revoked users](bug-a-cut-off-node-searched-for-revoked-users.md)
- [A machine that woke from a suspension trusted old proofs](bug-a-woken-machine-trusted-old-proofs.md) (open if its time of day stood still too)
- [A clock that was set back shut admins out of a node](bug-a-clock-set-back-shut-admins-out.md)
- [A node that was only slow refused honest edits](bug-a-slow-node-refused-honest-edits.md)
- [A backup exited with 0 and lacked every archiving](bug-backup-lacked-every-archiving.md)
- [A backup could leave a gap in the feed](bug-backup-left-a-gap-in-the-feed.md)
- [A backup during a fault could take unsaved edits for saved](bug-backup-took-unsaved-edits.md)
- [`backup` and `archive` could take an emptied disk for a copy](bug-an-emptied-disk-was-read-as-a-copy.md)
- [One story that was too large to load failed every backup](bug-large-story-failed-every-backup.md)
- [`cat` waited for ever if its node stopped in the middle of the answer](bug-cat-hung-in-an-answer.md)
- [A story's first PUT showed as an empty story](bug-a-first-put-showed-as-an-empty-story.md)
- [Junk in a story's history stops every PUT to it (partly open)](bug-junk-stopped-every-put.md)
- [A PUT of a few words could end a node](bug-a-put-took-memory-unasked.md)
- [A PUT of new figures moved a colleague's note to another row (partly open)](bug-a-put-moved-a-note-to-another-row.md)
- [A kill that got 422 went out through an archived story's successor](bug-a-refused-kill-went-out-through-a-successor.md) (open during an upgrade)
- [A long headline was cut when it was read](bug-a-long-headline-was-cut-when-read.md)
- [Three things that the operations guide said were not so](bug-operations-guide-was-untrue.md)
- [A kill from an earlier build made the whole feed answer 500](bug-an-old-kill-broke-the-feed.md)
- [A kill from an earlier build withdrew a release that customers had](bug-an-old-kill-withdrew-what-had-gone-out.md)
- [An interrupted `archive --again` sent people to a story that did not exist](bug-an-interrupted-archive-named-a-missing-story.md)
- [`archive` chose an archived story as the successor](bug-an-archived-story-became-a-successor.md)
- [`restore` took the folder of a cluster that had run](bug-restore-took-a-used-folder.md) (open if no command from that folder reached the cluster)
- [`restore` and `up` in a copied cluster folder changed the original](bug-a-copied-folder-changed-the-original.md)
- [With many delayed items, the feed withheld kills from healthy shards](bug-a-full-cursor-withheld-kills.md)
- [One poll at a node with a slow clock made the feed miss an item for good](bug-a-slow-clock-lost-a-delayed-item.md)
- [The repair after `cluster recover` kept the wire closed for eight minutes](bug-the-repair-kept-the-wire-closed-for-minutes.md)
- [A few stories full of heavy sign-offs could take a node's whole heap](bug-heavy-sign-offs-ended-a-node.md)
- [A kill in a heavy story waited behind its readers, and got 503](bug-a-kill-waited-behind-readers.md)
- [After a wrong `--trust-copy`, a kill came back to its story and never reached customers](bug-a-wrong-trust-hid-a-kill.md)
- [After a rebuild, one story that did not load kept the whole wire closed](bug-one-story-kept-the-wire-closed.md)
- [A story that was archived twice lost its wire items](bug-a-successor-lost-its-wire-items.md)

## The editor

- [A Firefox test clicked a button as it moved](bug-firefox-test-missed-a-moving-button.md)
- [A script's replacement of a fresh headline was refused, or replaced the wrong words](bug-a-scripts-fill-was-refused.md)
- [On Android, Backspace or a letter took the words that had been selected before](bug-android-deleted-at-the-earlier-selection.md)
- [A wipe went unreported if the page was moving to another node](bug-a-wipe-went-unreported-during-a-failover.md)
- [Removing invisible characters from a headline could block the sign-off](bug-removing-invisible-characters-blocked-a-sign-off.md)
- [The test of two rival contents expected a winner](bug-race-test-expected-a-winner.md)
- [Typing over a selection deleted a colleague's words](bug-selection-took-a-colleagues-words.md)
- [Dragging a passage deleted what a colleague typed in it](bug-drag-dropped-a-colleagues-words.md)
- [A cut or Backspace took a neighbour when a colleague had just deleted the same words](bug-cut-took-a-whole-paragraph.md)
- [Replace all changed characters that nobody had asked for](bug-replace-all-changed-other-characters.md)
- [After a change of time zone, passing through the embargo's field moved the embargo](bug-a-new-time-zone-moved-the-embargo.md)
- [A crash during a sign-out left the user's stories in the browser](bug-a-crash-left-a-signed-out-users-stories.md)
- [A restore deleted what was written after History was opened](bug-restore-deleted-unseen-words.md)
- [A restore brought back what was deleted after History was opened](bug-restore-brought-back-a-later-delete.md)
- [Small faults of input, and of closed stories in the npm client](bug-small-faults-of-input-and-closed-stories.md)
- [Undoing a move took back a colleague's correction](bug-undo-of-a-move-reverted-a-correction.md)
- [Other ways of moving a sentence still let an undo bring back its old wording](bug-undo-of-a-copy-brought-back-old-wording.md)
- [A move that was redone, or had another paste in it, is not known for a move](bug-undo-of-a-redone-move-brought-back-old-wording.md)
- [Android's keyboard wrote over a colleague's words](bug-android-keyboard-overwrote-words.md)
- [A word that was being composed got doubled letters](bug-composition-guard-missed-an-edit.md)
- [Choosing among emoji in an input method saved a wrong one too](bug-input-method-saved-two-emoji.md)
- [A change that came in a catch-up left a merged sentence unmarked](bug-catch-up-left-a-clash-unmarked.md)
- [A word that was put back, or typed, where a colleague had cut others had no mark](bug-a-word-among-cut-words-had-no-mark.md)
- [Removing invisible characters joined two lines' figures](bug-removing-invisibles-joined-lines.md)
- ["Checked" cleared a mark that nobody had read](bug-check-cleared-an-unread-mark.md)
- [A cloned browser hung for good at Sign off](bug-clone-hung-at-sign-off.md)
- [A cloned browser's edits lost their marks](bug-clone-lost-its-marks.md)
- [A clone's merged sentence, and those of a large edit, were not marked](bug-remade-edits-lost-their-marks.md)
- [A cloned Java laptop's merged sentence was not marked](bug-a-java-clones-sentence-was-not-marked.md)
- [An edit that had missed seventeen people's changes marked only sixteen](bug-a-claim-named-only-16-authors.md)
- [The editor refused changes to a user's own letters](bug-editor-refused-a-users-own-letters.md)
- [On Android, Backspace or Enter was lost when a colleague typed at that moment](bug-android-lost-keys-beside-a-colleague.md)
- [A rolling upgrade left a browser with a blank page](bug-upgrade-left-a-blank-page.md)
- [A first visit during a rolling upgrade gave a blank page](bug-first-visit-in-an-upgrade-was-blank.md)
- [Backspace took the neighbour of a letter that a colleague had just deleted](bug-backspace-took-a-neighbour.md)
- [Words that arrived just before a selection was begun were deleted with it](bug-words-just-before-a-selection-were-deleted.md)
- [Retyping a selected figure kept one of its digits](bug-retyping-a-fresh-figure-kept-a-digit.md)
- [The page loaded itself again every second, for ever](bug-page-loaded-itself-for-ever.md)
- [A Java laptop that went on with its own run hid a clash](bug-java-run-hid-a-clash.md)
- [A merged sentence had no mark if one of the two edits lay just outside it](bug-merged-sentences-without-a-mark.md)
- [A PUT among many typists hid a clash](bug-a-put-in-a-crowd-hid-a-clash.md) (partly open)
- [A sentence that was moved to the headline lost a colleague's correction](bug-move-to-the-headline-had-no-mark.md)
- [The dialog said "Nothing was sent" of a sign-off that went out](bug-nothing-was-sent-after-a-second-try.md)
- [A move that left the headline empty lost a colleague's correction](bug-move-that-emptied-a-text-had-no-mark.md)
- [A kill that was left in doubt could not be sent from its dialog](bug-a-kill-in-doubt-was-refused-for-ever.md)
- [A correction in the middle of a retyped passage marked the wrong sentence](bug-retyped-passage-is-marked-at-its-end.md) (partly open)
- [A passage that was retyped long after its cut lost a correction without a mark](bug-a-late-retyping-had-no-mark.md) (partly open)
- [Sentences that were typed over a word or two lost a correction without a mark](bug-a-short-cut-hid-a-lost-correction.md) (partly open)
- [Words that came and went left a wording that nobody had seen, without a mark](bug-two-passing-words-hid-a-wording.md) (partly open)
- [After 256 contested cuts, a retyped sentence lost its mark when it was moved](bug-a-retyped-sentence-lost-its-mark-in-a-move.md) (partly open)
- [A PUT that reworded several sentences had the wrong one marked](bug-a-reworded-put-marked-the-wrong-sentence.md) (partly open)
- [A paste with a link joined two lines' figures](bug-a-paste-with-a-link-joined-figures.md)
- [A copy from History took the struck-out words too](bug-a-copy-from-history-took-struck-out-words.md)
- [A cut copied the words that it kept, so a paste doubled them](bug-cut-copied-the-words-that-it-kept.md)
- [Select all takes words that arrived just before it](bug-select-all-takes-fresh-words.md) (open)
- [On Android, Enter gave two line breaks after a stall](bug-android-enter-gave-two-lines.md)
- [The top bar's buttons moved under the pointer](bug-top-bar-buttons-moved.md)
- [Notices said that edits were on the laptop when its storage had failed](bug-notices-said-edits-were-on-the-laptop.md)
- [A colleague's selection was drawn twice](bug-selection-drawn-twice.md)
- [A crash of the browser undid a sign-out, or a sign-in](bug-a-crash-undid-a-sign-out.md) (open if IndexedDB cannot be read afterwards)
- [A tab with unsent edits stayed signed in for good](bug-a-tab-outlived-a-sign-out.md)
- [The browser benchmark could wait for ever, and say nothing](bug-browser-benchmark-could-wait-for-ever.md) (the cause is open)
- [One Backspace took two spaces at the start of a line](bug-backspace-took-two-spaces.md)
- [In Firefox, a character beyond U+FFFF could not be typed by key](bug-firefox-could-not-type-an-emoji.md)

## The client libraries

- [A browser's compaction dropped part of a download](bug-compaction-dropped-a-download.md)
- [The TypeScript check for forks was quadratic](bug-fork-check-was-quadratic.md)
- [A browser's transaction was none if it began with a field or an annotation](bug-a-transaction-that-began-with-a-field-was-split.md)
- [After a restore, a lost value came back over a colleague's correction](bug-a-remade-field-undid-a-correction.md)
- [After a restore, a hand-in that had been taken back stood again](bug-a-hand-in-came-back.md)
- [Anybody could prove a delete of lost words that they had never seen](bug-a-guess-proved-a-delete.md)
- [In a second tab, the npm client took edits that were neither stored nor sent](bug-npm-client-took-edits-into-a-dead-copy.md)
- [The npm client called a story up to date that lacked saved edits](bug-up-to-date-with-old-text.md)
- [The npm client took an edit that no node would](bug-npm-client-took-too-large-an-edit.md)
- [The npm client's `saved` rejected an edit that was then saved](bug-saved-rejected-after-renew.md)
- [A tab did not notice that its storage was emptied](bug-emptied-storage-went-unnoticed.md)
- [A tab that stopped in the middle of a write kept the others from storing](bug-a-stopped-tab-kept-others-from-storing.md) (partly open)
- [An edit of many pieces was slow, because each described its author's own neighbours](bug-a-stamp-described-its-authors-own-pieces.md)
- [Spare writes were missed offline, or dropped](bug-spare-writes-were-missed-or-dropped.md) (partly open)
- [The editor keeps taking keys while its storage lags](bug-the-editor-takes-keys-while-storage-lags.md) (open)
- [Firefox committed a write without the part that had failed](bug-firefox-committed-half-a-write.md)
- [A browser clone's large paste was made again as two transactions](bug-clones-paste-was-split.md)
- [A clone with two tabs was told "saved" of words that never were](bug-clones-other-tab-said-saved.md)
- [Another tab's recovery stranded the keys of whoever was typing](bug-another-tabs-recovery-stranded-keys.md) (partly open)
- [After a restore, laptops said "Saved" of lost words, and could never save again](bug-restore-stranded-laptops.md)
- [Sentences that a laptop made again after a restore were not marked](bug-remade-sentences-were-not-marked.md)
- [A reporter's note could destroy a colleague's lost words](bug-a-note-destroyed-lost-words.md)
- [Every laptop read all notes of recoveries whenever one arrived](bug-every-note-was-read-for-each-new-one.md)
- [A second restore doubled the words of a user who has two laptops](bug-second-restore-doubled-words.md)
- [Two recoveries at the same moment swapped colleagues' words](bug-crossing-recoveries-swapped-words.md) (partly open)
- [One user's two laptops doubled her words, or brought a deleted one back](bug-crossing-recoveries-doubled-words.md)
- [Deleting a doubled word by hand lost the word](bug-deleting-a-double-lost-the-word.md) (partly open)
- [After a restore, a delete's full stamp hid a clash](bug-a-full-stamp-hid-a-clash.md)
- [A colleague's false copy made a laptop delete other words](bug-a-false-copy-deleted-other-words.md) (partly open)
- [A mending tore a corrected word apart](bug-a-mending-tore-words-apart.md)
- [A mending took a comment's passage away](bug-a-mending-took-a-comments-passage.md)
- [After a restore, a reply was shown to nobody](bug-a-reply-was-lost-with-its-comment.md)
- [After one failed read, another desk's copy kept a browser from storing a story](bug-another-desks-copy-stopped-a-browsers-storage.md)
- [A Java laptop did not remember that a cluster had been given its desk's id](bug-a-java-laptop-kept-a-clusters-first-desk.md)
- [A colleague's false note moved words that were made again](bug-a-false-note-moved-words.md)
- [A Java laptop brought lost words back only in stories that were opened again](bug-java-laptop-recovered-only-open-stories.md)
- [An unrelated desk at the same address was sent every story](bug-another-desk-was-sent-every-story.md)
- [An unrelated desk was sent a story that was open, or had unsaved edits](bug-another-desk-was-sent-open-stories.md)
- [A restored node without `desk.id` named a new desk](bug-a-restored-node-named-a-new-desk.md)
- [Archiving a story after a restore erased the last copy of lost words](bug-archiving-erased-lost-words.md)
- [One exception in a Java watcher hung its laptop](bug-watcher-exception-hung-the-laptop.md)
- [Opening a story again removed its watcher](bug-second-open-removed-the-watcher.md)
- [A Java clone's next key landed in its twin's words](bug-clones-caret-moved.md)
- [Three futures of the Java library never completed](bug-java-futures-never-completed.md)
- [A tab sent most of an upload again while it dialled the node that had it](bug-upload-was-sent-again-while-redialling.md)
- [In TypeScript, closing and reopening a story ended a run](bug-reopening-a-story-ended-a-run.md)

## The five seconds

- [A page on a slow line never caught up](bug-a-page-on-a-slow-line-never-caught-up.md)
- [A paste on a slow line was sent five to eight times](bug-a-paste-on-a-slow-line-was-sent-many-times.md)
- [A key waited for a minute behind big stories in which nobody typed](bug-a-key-waited-behind-idle-big-stories.md)
- [One reader kept editors from saving in big stories](bug-a-reader-kept-editors-out-of-big-stories.md)
- [A read was forgotten when its node joined or left the shard](bug-a-read-was-forgotten-when-its-shard-moved.md)
- [After a cut, dead connections stopped their laptops' downloads](bug-dead-connections-stopped-downloads.md)
- [A Java laptop that knew its server by name needed 10 s after a heal](bug-a-java-laptop-waited-for-dns-after-a-heal.md)
- [A program that started without DNS needed 10 s to connect after a heal](bug-the-library-remembered-a-failed-name.md)
- [An idle robot used up its own rate limit](bug-an-idle-robot-used-up-its-rate-limit.md) (open from about 2,900 stories)
- [Users were told "the desk is busy" with no fault](bug-users-were-told-the-desk-is-busy-with-no-fault.md)
- [A silent standby was kept for up to seven seconds](bug-a-silent-standby-was-kept-for-seven-seconds.md)
- [Repeated cuts made a laptop wait up to 17 s for a dead node](bug-cuts-made-a-laptop-wait-17-s-for-a-dead-node.md)
- [A flood of reads kept editors from saving in big stories](bug-a-flood-of-reads-kept-editors-out-of-big-stories.md)
- [One user's flood of reads got colleagues' reads of big stories 503](bug-a-flood-of-reads-kept-others-from-reading.md)
- [Refilling a disk took over five seconds for a few hundred stories](bug-refilling-a-disk-takes-over-five-seconds.md) (open for large disks)
- [Big stories slowed the refilling of a disk](bug-big-stories-slowed-a-refill.md)
- [Refilling big stories overflowed a small heap](bug-a-refill-overflowed-a-small-heap.md)
- [A long past kept a short story from being read](bug-a-long-past-kept-a-short-story-from-being-read.md)
- [On slow nodes, backlogs kept a crowd's keys waiting for seconds](bug-backlogs-shut-out-keys-on-slow-nodes.md)
- [A script that timed out on a loaded machine gave no reason](bug-a-script-gave-no-reason-on-a-loaded-machine.md)
- [A large upload used up its own rate limit, and might never be saved](bug-repeated-offers-used-up-the-rate.md) (open from about 500 refused stories)
- [A flood of pastes takes over five seconds to save (open)](bug-a-flood-takes-over-five-seconds.md)
- [Backlogs take over five seconds on busy processors (open)](bug-backlogs-take-over-five-seconds-on-busy-processors.md)
- [On full processors, catching up takes over five seconds with no lost disk (open)](bug-catching-up-on-full-processors.md)
- [Hundreds of large pastes, sent at once, upload at a fraction of the user's rate (open)](bug-hundreds-of-large-pastes-crawl.md)

## Search

- [Search says `partial` for a while after a blackout](bug-search-is-partial-after-a-blackout.md) (open)
- [A story of different words killed all its homes](bug-indexer-ran-out-of-memory.md)
- [Search missed words after 450,000 different ones](bug-search-missed-late-words.md)
- [Search cut a large story short, and said that it was whole](bug-search-cut-large-stories-short.md)
- [The desk's list showed old headlines, and said that it was whole](bug-list-showed-old-headlines.md)
- [Answers were partial whenever the indexer was behind](bug-stalled-indexer-made-answers-partial.md) (open for very long stories and full processors)
- [The desk called a list whole on a home that had missed a story](bug-search-whole-on-a-home-that-missed-edits.md)
- [Search lagged by over 3 s, and said that it was whole](bug-search-lagged-and-said-whole.md)
- [A busy desk's answers were partial without need](bug-busy-search-was-partial-without-need.md)
- [A whole answer could have a big story in its old state](bug-big-story-listed-in-its-old-state.md)
- [Search missed Greek, Cyrillic and combining accents](bug-search-missed-accents.md)
- [Archived stories used up the limit of a list](bug-archived-stories-used-up-the-limit.md)
- [After a restore with more shards, the desk forgot that a story was on the wire](bug-successor-lost-its-wire-state.md)
- [A clock that was set back froze a search](bug-clock-set-back-froze-search.md)
- [A slow clock hid the newest story from the desk's list](bug-a-slow-clock-hid-the-newest-story.md)
- [A slow clock still hid a story that was saved just after a blackout](bug-a-slow-clock-hid-a-story-after-a-blackout.md)
- [A flipped bit in the search index hid a story](bug-flipped-bit-hid-a-story.md)
- [Search missed words beside invisible marks, and called its answer whole](bug-search-missed-words-beside-invisible-marks.md)
- [Search missed "UN's" and "AT&T's", and called its answer whole](bug-search-missed-a-name-with-a-possessive.md)

## Earlier bugs

These are in the order of finding, and a seed replays only on the code of its day.

| What went wrong | Why | Found by |
| --- | --- | --- |
| A former home kept its shard for ever. | It needs three confirmations to delete the shard, and counted them only when one arrived. If a home was briefly not answering just then, it never asked or looked again. | The simulator's first version, seed 507 |
| A former home could never rejoin a shard whose newcomer had died. | Asking to join and offering a handover shared one timer, and the handover always took the turn. | The simulator's first version, seed 720 |
| After an equivocation and a restart, honest edits in that story were never saved while one home was down. | The vote for the steps before the disputed id was cast once, when the dispute was found, and was dropped if the home was not yet in sync. Honest edits that built on those steps waited for it. | The simulator's first version, seed 122 |
| A laptop with a good token stayed off the cluster. | The rejection of its old token crossed the new one on the wire, and was taken as the answer to it. | The simulator's first version, seed 132 |
| Two nodes that came back with empty disks took themselves for new, and their shards answered without an operator's word. | A peer's dial can arrive first. The heartbeat that answered that dial made the peer forget the old disk before it had been asked what it remembered. A greeting now carries that memory too. | `ChangingClusterTest` |
| A founder that started late lost its shards for a few seconds, and then took them back. | It answered its peers, which ended the grace period for late founders, before it had joined Helix. Nobody stands in for a node that answers now. | `ChangingClusterTest` |
| ZooKeeper never came back after two of its members lost their disks. | One had taken over as a member from a retired node, and its configuration still named the first three members. The roster that said otherwise travelled only through ZooKeeper. A node that cannot find ZooKeeper now asks its neighbours. | `ChangingClusterTest` |
| One id was saved with two contents. | A newcomer took one home's unsaved content for that id, and by counting steps believed that it had also copied the other content from the home that it replaced. Now it takes that home's edits first, and what a source has saved must be saved here too. | The simulator's first version, seed 1737 |
| Homes never agreed again after a three-way equivocation. | A home that had quarantined an author named a step that had since been saved, so its objection was ignored. | The simulator's second version, seed 1437 |
| One wiped disk during a second move needed an operator. | A replaced home that had missed one placement stopped counting its copy as complete, and so was no source for the newcomer. | The simulator's second version, seed 2657 |
| A background tab showed others' typing up to a minute late. | It waited for a timer, which such a tab runs once a minute. The node's messages now wake the timers. | The browser client's cluster test, with a clock that sleeps |
| One damaged entry in a browser's storage made every later write append the whole story, and compaction could have removed unsaved edits behind it. | A read that failed forgot all that was recorded, and never moved on. Storage that never answered also kept the page blank. | Reading the code again |
| A forger could take honest, acknowledged edits off a home's disk. | A home applied and voted for an edit that built on a forger's id while it had another, unsaved content under that id, and set both aside later. Now an unsaved edit builds only on what is saved of other users, on every subscription. | The simulator's second version, seeds 4558 and 7111 |
| A node crashed when a shard moved away during a read. | A story that had been dropped from memory still sent a request that it had scheduled, and reported from a replica slot that it no longer had. | The simulator's second version, seed 9241 |
| A home kept for ever a conflicting edit that could never be saved. | It takes two homes' objections to drop an edit. The second had named a step that was since saved, so it was ignored, and the home never asked again. | The simulator's second version, seed 3238 |
| A laptop with one server stayed unsaved for half a minute after a cut. | TCP had resumed towards the laptop but not from it, and a laptop never redialled a node that it could hear. Now an unanswered ping is reason enough. | The simulator's second version, seed 8541 |
| A forged step was called saved while it was on one disk. | A home set it aside on the objection of a home that had since been replaced by one that voted for it. Objections now go with their subscription, as votes do. | The simulator's second version, seed 2752 |
| A node with the wrong certificate was kept out, but no log or metric said so. | With the handshake on another thread, its failure never reached the handler that reports errors. | `TlsTest` |
| A flood that had been hung up on went on costing a thread, 800 MB of it. | A socket is drained before it closes, so that its last message is not lost to a reset. That was bounded in time and not in bytes. | `HostileInputTest` |
| A reader that stalled could cost many times the bytes counted for it. | Each turn's few bytes waited in a buffer of their own, with a promise and a listener. | Reading the code |
| A vote could outlive the disk that it was for. | A home that lost power left its connection half open, so its vote still counted for up to two seconds, in which it could be wiped and refilled. A greeting from a new incarnation now ends that connection. | Reading the code while writing the simulator. No seed has hit it. |
| The page froze for 6 s on opening the big story. | Who had seen what was worked out for every burst at the first question, and slowly when many were concurrent. | The first run of `bench browser` |
| The text crept down the screen while others typed above it. | Lines were not whole pixels high, and scrolling is. | A screenshot |
| An equivocation could stop a shard from being refilled. | A newcomer had to take a side in each dispute before it was complete, also in one where it had quarantined the author. | The simulator's second version, seed 116367 |
| On a starved machine, a rack that had been killed and restarted still had old copies 10.8 s after it was ready, and a save took 8 s in a rolling restart. | A new JVM is slow to catch up, started Helix just then, and was hung up on in mid-handshake. The last two are fixed. That was not enough: see [restarting.md](restarting.md). | The fault run, seed 5, `rack-loss` |
| A browser never sent unsaved edits that lay behind a damaged entry of its log, until the page was loaded again. | Once a node has filled the gap, the log is replayed from its start. A read that was already under way moved the cursor back to the end. | The first run of the whole suite, on a busy machine |
| The desk's search missed stories of a shard that had just moved, and did not say so. | A new story may go unindexed for three seconds before an answer counts as partial, and copied stories got the same grace. | `SearchTest` |
| A new story's headline could take minutes to reach the desk. | The indexer waited between two readings of a story in proportion to the time that reading it took, and the first reading loads the classes. | A browser test |
| After ZooKeeper lost its data during two moves, a shard saved nothing until an operator came. | Two rival placements had one number. The one that two old homes had taken could be renumbered only by two complete *homes*, but its newcomer had taken the rival. The replaced home now counts too. | The simulator's third version, seed 147563 |
| After a cut of 45 s, a tab took up to 4.2 s to connect again. | Chromium delays a page's WebSockets once many have been refused. The page now probes with a `fetch` first. | Timing real tabs after a long cut |
| A browser with a good token stayed off the cluster, and one with one server stayed unsaved when it could hear but not be heard. | The browser's client was written from the Java laptop before these two were fixed there. | The simulator's seeds 132 and 8541, and then a test of the browser client for each |
| A laptop was stranded with its edits once all the nodes that it had first met were replaced. | It heard of members only when it was welcomed, and the Java one forgot them at a restart. Nodes now send Members, and the list is on the laptop's disk. | The simulator, seeds 207522, 239177, 49000483 and 49000181 |
| A watcher was still behind five seconds after a cut had healed. | TCP had resumed towards it, but not from it. Its Open was stuck, and it took the wait for a slow catch-up. A ping now goes with each Open and More. | The simulator, seed 229557 |
| A `put` repeated from another machine, or run twice at once, could make its change twice. | Only its own folder knew of an unfinished try. Tries now agree in the story itself. | Reading; `PutAttemptTest` |
| A story that over 3,000 tabs had typed in could not be signed off. | Its version did not fit in a request. | Reading; `SignOffTest` |
| The editor's review missed a clash with the end of a burst that had been seen in part, and with a run of backspaces. | Only the first stamp to name a burst counted how much of it was seen, and a delete was dated by its first key. | Reasoning, and then a naive oracle |
| A story with a headline and no text said nothing of what changed while its user was away. | "Has a copy" was taken to mean "has text". | The test of clashes in fields |
| One wiped disk needed an operator, if a shard had been moved on before its newcomer had copied it. | The successor had one complete home and an incomplete predecessor to copy from. This was first put outside the promises; now such a move waits. | The simulator, and a second reader who would not take the excuse |
| A shard stopped when its three homes took three placements with one number. | Only a placement with two complete homes could take the next number. The simulator was first kept from causing this; now the homes break the tie. | The same |
| A script warned that TLS had failed when a node was only down, and then kept quiet about a real failure with that node. | Netty fails the handshake of a connection that was never made. | Running the operations guide with a rack down |
| One id was saved with two contents after a home had lost its disk or its replica slot. | Its successor voted again, for whichever content it met first. It was first made to abstain, which lost saved text; now two votes save nothing ([forged-ids.md](forged-ids.md)). | The simulator, seeds 182086, 186470, 205999 and 225950 |
| A node that had been away took a revoked editor's sign-off, and told a revoked user which stories do not exist. | It hears of a revocation only as it reaches a story's homes, and looked at the token again only after a read that found something. | The fault run (SHUT_OUT) saw the 404; a test written for that showed the sign-off |
| With the desk open, a big story that arrived by repair or from a long spell offline was indexed again and again without a pause. | The indexer paused only for a story with a recent keystroke. | Reading, after new stories were slow to be listed beside a big one |
| In one very long paragraph the caret drifted off the screen while others typed. | CodeMirror holds only the start of the topmost paragraph still. | Timing that case again, and looking |
| For ten minutes a first open could take seven times as long. | The editor's code was loaded beside the download, so the first chunk was taken for a stored copy. It is loaded first again. | Timing another change |
| A member of ZooKeeper with an empty or rolled-back disk voted at once, and with one that lagged could forget what the third had. | ZooKeeper trusts its disks. See [who may vote](engine.md#who-may-vote). | Reading; `BadDisksTest` |
| A node whose disk had failed stayed in Helix until its session expired. | It stopped without leaving. | Reading; `BadDisksTest` |
| A silent cut made a member of ZooKeeper throw its files away. | Its node still seemed to have a session, which was taken to mean that the others had shut it out. | The logs of the first `keeper-cuts` |
| Callers who never signed in could make a node queue handshakes and requests without bound, or use up its files through ZooKeeper's port. | The work outlived a connection that was pushed out. ZooKeeper had no limit, and its property for TLS handshakes does nothing. | Reading; `ZooKeeperSecurityTest` |
| `status` showed three copies while a restarted node was still behind. | It counted homes with a complete copy, not those that are in sync. | Reading |
| A wiped node copied 3,403 stories to get 2,000. | It asked both other homes for the same bucket at the same time. It now copies 2,000. | `quillhouse_stories_repaired_total` |
| A forger alone could get an honest laptop refused for good, "until an operator". | A node permanently refused any laptop that had more of a quarantined author than it had saved itself, though it might only have been behind. Two homes must now say that they lack those steps. | A second reader narrowed the simulator's excuse for that refusal; seed 322 at 90497f3 |
| A read was stale, when a home was rolled back unnoticed just as the only other home with the edit was replaced. | It caught up with the newcomer, which had nothing yet, and nobody waited for the home that was leaving. Both now do, unless it is silent. | The simulator, seed 6007574 at 9ce3938, one of 80,000 |
| An editor could sign off words that no screen had shown: Ben's "guilty" without the "not" that he typed it after. | A version that lacks what its own edits refer to was refused only as a side effect of rebuilding the story from it, and that went when stories were kept between reads. | Reading; `VersionedTextTest` |
| A build that was copied to a machine with an older processor could have crashed its node. | JDK 25 runs the machine code in an ahead-of-time cache without checking the processor. A node loaded 933 such pieces; it now loads none, and starts as fast (797 and 783 ms, one run each). | Reading, and others' reports of the crash; not reproduced |
| With 1,500 typists in one story, its homes stood still for 20 s, and so did the stories that shared two of them. | A node that was behind compared every author after every message, and so fell further behind: see [overload.md](overload.md). | `bench overload` at full size |
| Four tokens that were issued just before their revocation stayed good, and many issued just after one were turned down. | The node compared its own clock with the issuer's, to the millisecond. On one machine they are the same clock. It now allows 250 ms either way. | The fault run on separate machines |
| A wire system was refused the words of an item that the feed had just listed. | The embargo had ended by one node's clock and not yet by the next's, which now waits that moment out. | The same |
| With no locale, as under cron, `token --user zoë` and `--user zoé` made tokens for one user. | The JVM read every byte beyond ASCII in its arguments as U+FFFD. The launcher now gives it UTF-8. | Trying the commands under `LC_ALL=C`; `CommandsTest` |
| A node or a host of laptops would not start with `-Xmx48m`, nor a node with another collector, and said why on stdout. | The launcher's own options contradicted the operator's. | Trying them; `CommandsTest` |
| Retyping the hour or the year of an embargo lifted it for everybody, for good if the typist then clicked elsewhere. | Each key was stored, and a browser gives half of a date as none, or as the year 2. | Reading, and then trying it; `live-editing.test.ts` |
| History did not show a figure that a script had put and then replaced within half a minute. | One user's bursts were one revision, in which it passed for a slip. A new author now begins a revision. | Using the page; `history.test.ts` |
| `replay` passed over a trace's `startContent`, and `up` ended when all its nodes were killed. | No published trace has one; and nobody had killed all three. | Trying the commands; `ReplayCommandTest`, `UpTest` |
| An emptied member of ZooKeeper could vote beside one that lagged, and the two could forget what the third had. | Three races in asking who may vote: see [engine.md](engine.md#who-may-vote). | Reading; `RejoinPolicyTest` |
| A node took up to 50 s to be back in Helix when its member of ZooKeeper fell silent. | It waited for Helix to say goodbye to that member, twice if it ran the controller, before it tried another. | `keeper-cuts`, with Helix's log on |
| A new build deleted any that was two days old, also from under a running node. | Nothing said that one was in use. A node now holds a lock on its build. | Reading the launcher beside the guide to upgrades |
| In a folder with an accent and no locale the build failed. In one with a space, the training run for the start-up cache failed and left 10 MB outside it. | Maven could not spell the path; and JVM options are cut at spaces. | A fresh clone in `sp ace/qh é` |
| `cat` without `--ca` tried for a minute, and then blamed the time. | A certificate that it could not trust counted as a node that was down. | Following the operations guide; `TlsTest` |
| In Java, a key or a delete could land beside its position, just after a delete elsewhere had come in. All copies agreed on the wrong place, so no check that compares them could see it. | The tree remembers where it last found a position. A delete of the first piece of a leaf said that it was changing "the place before", which is in the leaf *numbered* before. If the memory was there, and that leaf came later in the text, it was kept. | Reading; `ReplicaTest` |
| An old or empty disk was never found out if its first start died before hearing a peer. It could then give a stale read, or save a second content. | That start had written an incarnation number higher than any that peers remembered: see [holes-in-the-rules.md](holes-in-the-rules.md#r11-a-rolled-back-disk-could-be-copied-before-it-was-found-out). | The simulator, seed 60001483 at 16af2a9; `RolledBackDiskTest` |
| A home that was refilling its disk dropped forged steps that it had just helped to save. | It forgot its votes whenever it opened new subscriptions while incomplete, and not only on finding its disk old. | The simulator, seed 1719, once its allowance for a lost vote was narrowed |
| Visitors with no token could hold up the core thread for 0.77 s, which is long enough for other nodes to count it out. | Once the first I/O loop ran on the core thread, so did the joining of HTTP bodies sent in chunks of one byte. Smaller reads did not help, since Netty reads a half-closed socket to its end. With at most 256 parts a turn, the same 120 sockets cost 0.15 s. TLS records of one byte still cost it 0.2 s, and floods of whole messages up to 0.44 s, on shared cores. | Reading, and then trying it; `PublicPortTest` |
| After a cut, each laptop shook hands with three or four nodes, just when they were busiest. | All its dials got through together, and only a welcome ended the others. | Profiling `desk-cut`: see [healing.md](healing.md) |
| On a full machine a node took seconds to serve each of its laptops once. | They had a millisecond of each turn, however long the rest took. | The record of `desk-cut`; `PublicPortTest` |
| A laptop that was used to a busy cluster could stay 3.6 s more on a connection that a cut had stalled. | Any message reset the laptop's timeout, even the only one that TCP got through. | Two stragglers in `desk-cut` at full size; `LaptopFailsOverTest` |
| An editor who had been offline sent "guilty" with no embargo, after a colleague had made it "innocent" and set one. | A request gets through before the socket is back, and a node signs off any saved version. The dialog now waits for a live copy, and refuses if catching up changed the story. | Trying it in a browser; `sign-off.test.ts` |
| "Kill all" left an item live, and said nothing. | A colleague had sent it while the dialog was open. The editor is now asked about it, after the kill has gone. | The same |
| Escape during "Sending…" neither stopped a sign-off nor let the editor learn that a kill had failed. | The dialog closed, and the request went on. It now stays open until there is an outcome. | Reading, and then trying it; `sign-off.test.ts` |
| With 1,200 watchers of a story that had 500 sign-offs, a kill took 10 s. | Every page fetched the whole list after each sign-off, and the editor's waited behind them: see [wire-apart.md](wire-apart.md#telling-everybody). | Measuring it; `SignOffListingTest` |
| Somebody who was typing when a story was archived lost a word from the middle of a sentence. | Between two keys all was saved, so the page left for the new story, and keys fell on a page that was loading. It now waits for a pause. | Trying it in a browser; `archive.test.ts` |
| A customer who signed in was told "You are signed out", and invited to keep writing. | The page took an unknown role for a reporter's. | The same; `sign-in.test.ts` |
| An embargo typed as 02:30 on the night that the clocks skip that hour read 02:30 in its field, and was 03:30. | The field kept what was typed, and not what was stored. | The same; `sign-off.test.ts` |
| An excerpt was retyped, with a private line under it, and "Correct" offered only the private line. | What replaces a passage stands before its deleted characters, so they were on the last new line. In that case the dialog now offers no default. | The same |
| One reporter stopped the feed, all sign-offs, pastes and new stories on three nodes in 40 s. | Six stories, each well within its share, grew past half the heap. Memory was rationed only when a story was loaded, and an occasional key kept each from being evicted. Now a user who has written more of the big stories than there is memory left is made to pause in a story that has to be evicted. | An attack on real nodes; `HostileWriterTest` |
| One reporter killed a node with an unfinished transaction that counted as 25 MB. | Its stamps named 1.8 million made-up authors, whose names were not counted. An upload now keeps each author once, and counts it. | An attack on real nodes; `PartialUploadsTest` |
| Forking 500 authors at a time stopped a story's reads, saves and sign-offs, also after the attack had ended. | Each dispute renewed every subscription, which forgot the other disputes and offered all their steps again. They are now settled together, and a user who has had 100 in a story is refused. | An attack on real nodes; `HostileWriterTest` |
| A reporter with a name of 52 letters made a story impossible to sign off, with 413. | 24,000 authors fitted in her share, and their version did not fit in a request. | An attack on real nodes; `SignOffTest` |
| Reading a story that was within one reporter's share killed every node. | The walk's stack grew with the tree's width or depth, and was not counted. The walk now has none. | An attack on real nodes; `TextSnapshotTest` |
| A delete of 50 bytes stalled a node for 7 s. | Every saved edit that it claimed was built before the first was compared. | An attack on real nodes; `WriteQuorumTest` |
| A home that put off a guest's large offer sent a refusal for each edit in it. | It went on to judge the edits that followed from the refused one. | Counting messages; `HostileWriterTest` |
| A reader who kept opening a story of 24,000 authors held every key on the node for half a second. | Its requests for the homes' reports followed each other at once, and each report lists every author. They are now spaced by the authors. | An attack on real nodes; `HostileWriterTest` |
| A cloned laptop's words were saved twice. | It made them again because all three homes had quarantined its author. Two new homes did not inherit the quarantine, and saved a late copy ([more](cloned-laptops.md)). | The simulator, seed 3,081,638; `InheritedQuarantineTest` |
| A read lacked a forger's saved words, after one lost disk. | The refilled home was asked to quarantine the author, went without the words, and objected to them ([more](disputes.md)). | Reasoning about two stalls, seeds 3,055,631 and 3,083,476; `DisputeTest` |
| A forger's saved words were dropped, after one lost disk, in two ways. | A refilled home missed a quarantine, which digests left out. And a node that rejoined took a restored folder as evidence that its sources differed ([more](disputes.md#two-more-wrong-answers)). | Comparing the code with the model; `DisputeTest` |
| A laptop dialled nobody for five seconds after its node hung up. | A dial for a standby was hanging at a dead node, and the next dial kept the standbys' long back-off. | The simulator, seed 3,025,814; `LaptopFailsOverTest` |
