# What a restore cannot know

Four wrong answers around restores and first starts stay, because each has a twin with the same bytes in which the promises demand that very answer. This entry gives the proofs, and names the promise that somebody would have to give up.

## An archiving that only the lost site knew of

Take two runs that are alike until a backup is carried away. In one a story is then archived. The site burns, with the operator's folder, and both restores get the same bytes.
In the second run the restored cluster must give the same texts and take laptops' edits back (promise 24), and the manual has people sign in *before* `confirm`, so that their laptops bring back access lists. So the first run serves the story too.

Closing every story until `confirm`, whenever the folder is missing, would end this. It would also stop the whole desk after the very disaster that backups are for, where today only restricted stories wait.
We [narrowed the case](../bugs/wire-scripts-and-backups/a-restore-reopened-an-archived-story.md) instead. A person is still asked, by `restore` at a terminal and by `confirm`, and every old token is void.

## A script's words twice

Take two runs in which a script adds "Hurt: 3." after the backup. In one a laptop has seen that, and is then shut in a bag. The cluster is restored, and the script runs again.
The cluster has heard the same in both. With no such laptop it must make the write in the end, since it can never learn that none exists. So it makes it in both, exactly as asked (promise 21).
When the laptop returns, its edits must come back unchanged (promise 24), and nothing may delete what nobody selected (promise 8). The text then has both.

| Option | Why not |
| --- | --- |
| Scripts get 503 until `confirm` | A laptop can return a week later, so the case stays. Election robots would stop meanwhile. |
| A write's ids come from its content, so a repeat is the same edit | Only a repeat to the byte is caught, and a robot sends newer totals. Each write would need an author of its own, and a story has 32,768. |
| The node deletes the returned write if its user has written since | It deletes saved words on a guess, with colleagues' edits inside them. |

None was built. The return opens a card, and promise 24 states the limit.

## A trial that cannot reach the old nodes

If the old nodes are cut off during `restore`, it has the same inputs as after a fire, when laptops must be served before `confirm`. One that reaches them now [keeps laptops waiting](../bugs/wire-scripts-and-backups/a-laptop-took-a-trial-restore-for-its-cluster.md).

## Founders that are installed again without `has-run`

Copy the nodes' folders after `init`. In one run, start the copies. In the other, start the originals, save an edit, destroy their data, and start the copies within the week.
A node writes only in its data folder, so the copies have the same files and get the same messages in both runs. In the first they must found a cluster that saves, with no further command. So they do in the second.

[The mark and the week](a-first-start-is-spent.md) use all the evidence that there is. A whole fence needs a command at each first start, which changes what `init` and `node` promise.
