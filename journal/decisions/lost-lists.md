# Lists that a restore has lost

This was the rule of releases 0.2.0 and 0.3.0. [A closed story](access-from-before-a-loss.md) has replaced it.

A laptop sends its lost access records before it is admitted. One that it cannot prove only ever takes access away, and so does an outsider's once the story has words that he has not had.

## The problem

Three leaks remained after a restore: a reader could write, a removal was missed, and a removed user returned his own grant. Only the chosen options were built.

## Without receipt keys

| Option | Why not |
| --- | --- |
| Whoever has the lost record may only read | No saved word would come back until an admin had found each story. |
| Sign each record, with the public key in the backup | It helps no record or backup that exists. |
| Take the laptop's record as true | A writer could open the story, or manage it. |
| **A stand-in quotes the record** | Chosen. Unless a true list stands beside it, it admits only those who have the record. All laptops' quotations bind together. |

A liar gains nothing that silence would not give him: until an honest laptop has come, the backup's list governs. Afterwards a user whom a quotation names as a reader is not believed.
So a reader who really was made a writer later may wait for another writer's laptop, or for an admin.

## An outsider's grant

Ana was added after the backup. Ben was added and removed. If no laptop has the removal, the two send the same bytes.

| Option | Why not |
| --- | --- |
| Admit both | Ben reads what was written since the restore, under a list that looked right. |
| Admit neither | Ana loses a confirmed grant even where nothing could leak. After a handover, only an admin would be left. |
| **Admit both only while the story has nothing new to them** | Chosen. Otherwise both return their saved words, and stay out until a manager adds them. |

## What is left

- If Ben comes first, he is on the list again, where every member can see him. That is a removal which a restore has lost.
- A restored cluster believes a writer's made-up list, even if it has its backup's keys. An honest laptop may come from another restore of the same backup, whose key is gone, and its words must not wait for ever.

## Costs

A laptop with a lost record opens its story twice, once. A stand-in is as large as the list that it quotes.
