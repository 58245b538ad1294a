# A clone copies its steps one for one

A laptop whose ids went to a clone now copies each withdrawn step, under an author that is a hash of the first withdrawn transaction.
A backup of that laptop makes the same copies, so the rules for repeats and forks see to the rest.

## The problem

[A restored clone saved its words twice](../bugs/clients/a-restored-clone-saves-its-words-twice.md). A backup may have only the beginning of the withdrawn steps, and its user may type among them before it connects.

## The options

Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Derive the author, and type the difference afresh as before | The two remakes differ in their times and in what they had seen. They dispute the ids, and are doubled. |
| Derive it from all the withdrawn steps, and take a fork of it to mean "made already" | A backup from one key earlier has another hash. And a remake that was saved only in part would lose the rest. |
| Save a note of what each remake stands for | A laptop would have to catch up before it remakes anything, and then move its later words into the other remake. |
| **Copy step for step** | The copy of a beginning is the beginning of the copy. Where two histories part, so do their copies, and that is an ordinary fork. Nothing is ever dropped. |

[We had turned this down](cloned-laptops.md), because a word inside its author's own run moves if it only gets new ids (R2). That is so only where the parent keeps the old author, and those inserts are placed afresh by R1.
A laptop then compares the text, each field's winner and the state. If any differs, it types the difference as before.

## What was not obvious

- Each Java edit must keep steps of its own. A remake used to be one block, so a second fork would have withdrawn the shared beginning too.
- A laptop must not go on typing under the derived author, since its backup would use the same ids.
- The browser first hashed the whole first run, which is longer on the laptop than in its backup. A seeded test found that in 229 tries.

## What it costs

There are two ways to make edits again. Words that were typed and deleted are now sent, as any other laptop's are. A dropped check leaves an empty annotation. No format changes.

`RebaseTest` and `step-copy.test.ts` compare the copies of 300 and 1,000 random histories with those of their backups. The simulator's clones use the new way, but no seed restores a clone's folder.
