# A clone's step is remade once

Every remake of a clone's steps goes under one author, which follows from the first of them, so the story can take only one. Laptops that copy the steps make the same copies, and
a laptop that meets any other remake stops and keeps its words.

## The problem

[Copying step for step](copied-steps.md) left three ways for a clone and a backup of its folder to [save the same words twice](../bugs/clients/a-restored-clone-saves-its-words-twice.md).
Each ended in a remake under a random author.

We wrote the oracle first. In `RestoredCloneTest` a twin takes the ids, or disputes them. One or two backups are restored and edited, a colleague edits and sets the same field, and the laptops connect and crash in any order. Each letter is typed once.

| Of 300 scenes | Doubled a letter | Lost one | Stopped a laptop |
| --- | --: | --: | --: |
| With a colleague, before | 16 | 0 | 0 |
| With a colleague, after | 0 | 0 | 17 |
| With none, before and after | 0 | 0 | 0 |

The story there is about a dozen letters long, so nearly every edit is beside another's.

## The rule

1. A remake that types the difference afresh uses the derived author too, and begins with a note. So it differs from a copy at step 0.
2. A copy may depend only on what every backup has. An insert that is placed afresh must end up beside a character that its author's stamps show to have been seen. In a browser, the stamps must also order the edits of several tabs.
   Otherwise the laptop types the difference.
3. Two copies then part only where their originals do. A fork after step 0 of a copy means that the rest is new, and it is remade in turn. A fork at step 0, or in a typed remake, stops the laptop.
4. The first step of a remake, sent by a node, counts as news of the fork. The laptop rebases before it applies it.

## The options

| Option | Outcome |
| --- | --- |
| Accept the remake's steps as repeats once they are in the replica | Not built. The screen would have shown the words twice, watchers would need a difference, and a user who deleted one set would delete both. Clause 4 keeps them off the screen. |
| Compare the two remakes, and stop only for the same text at another place | Not built. `Forked` names only an id, so the laptop would first have to download steps that it cannot apply. Clause 2 makes the id enough. |
| Always copy, and let the text's order or a field's winner change | Not built. An insert inside its author's own run has no place that is the same on every laptop. |
| Hash every unsaved step, to recognise a remake's author | Not needed. A copy's stamp names the step before its original, and the note names the original, so a few hashes do. |

## What it costs

A stopped laptop needs a person: the page offers to set the edits aside in a file, and a Java laptop gives a permanent refusal. Two laptops that both type the difference may both stop.
A laptop that continues its run with no new stamp, just where a colleague has added words, now types the difference where it used to copy. `step-copy.test.ts` had demanded a copy there, and now ends the burst first.
`remade-once.test.ts` covers the other case, in 3,000 histories with two tabs.

A Java laptop does not compact its file while a remake's first step is unanswered, since only the uncompacted file says that it is a remake.

## Steps that an earlier release stored

A remake that 0.3.0 typed under a random author cannot be recognised. A test with a backup in that release's format saved "is exempt" twice.
So a laptop never remakes a step that such a release stored: it stops, and keeps its words. A Java laptop's file notes the last inherited edit, and a browser's header the inherited authors.

| Option | Outcome |
| --- | --- |
| Stop if the story has an unknown author of the same user | Not built. Any restart of the twin makes one. And the old remake may still be unsent, in the folder of the original. |
| Mark new authors in their nonces | Not built. One old author in 65,536 would have a mark of 16 bits, and an old tab on the same storage could still retype new steps. |
| **Record what was inherited, and raise both formats to 3** | The new number keeps 0.3.0 away from every step that may be remade. It also keeps it from taking a typed remake for a copy. |

A clone with no backup now stops too, if its disputed words are from before the upgrade, since nothing shows that there is no backup.
An open tab of 0.3.0 loses its storage once another tab has the new editor. It says so, and goes on sending.
The tests are `InheritedEditsTest` and "a backup from release 0.3.0" in `cloned-laptop.test.ts`. Both failed first.
