# An unrelated desk at the same address was sent every story

**How it showed.** After a rehearsal, a new cluster took over the address. Once the user had signed in
there, her laptop sent it her words from every story of the rehearsal, though she had opened none.

**Cause.** The [recovery after a restore](restore-stranded-laptops.md) took any token from another
cluster for a sign of a restore. Nothing else told the two apart.

**Fix.** A desk has an id. `init` writes it, a backup carries it, `restore` gives it to the new cluster,
and nodes tell it in `Welcome`. A laptop records it with each story, and checks a closed story only at
a new cluster of that story's desk. Other stories stay as they are, also at a sign-out, and are checked
if their own desk returns.

The id is the issuer of the desk's first cluster, so older cluster folders and browsers have one
already. An older backup has none. Its restore is a new desk and says so. A story in an older Java
laptop's folder has none either, and its words come back when it is opened.

**Test.** `RecoveryTest.anotherDeskGetsNoStoryAndHerOwnStillGetsHerWordsBack`,
`RecoveryTest.aCheckThatWasInterruptedDoesNotGoOnAtAnotherDesk`,
`JavaLibraryTest.onlyARestoreOfItsOwnDeskIsSentAStoryThatNobodyOpens`, whose token is older than the
restore, `BackupFileTest` and `restored-cluster.test.ts`.

**Cost.** 16 bytes in `Welcome`, 8 in a backup, and an empty file for each story that a Java laptop's
user has written in. A browser keeps another desk's stories until its site data is cleared. Speed was not measured.

| Also considered | Why not |
| --- | --- |
| The id in tokens | A token may be issued between `init` and `restore`, and would name the wrong desk. |
| One id for a laptop's whole folder | A later restore of the second desk would be sent the first desk's stories. |
| Taking a backup with no id for every laptop's desk | The bug would stay, for that cluster. |

Stories that were open or had unsaved edits were [still sent](another-desk-was-sent-open-stories.md).
