# A restored clone saves its words twice

Open. An independent tester found it on real nodes. A laptop that was cloned with its memory makes its unsaved words again, under a new author.
If its folder is then restored to before that, it does so a second time, and the story has them twice.

## The cause

The new author is drawn at random, and nothing in the story says which withdrawn steps it stands for.

## Cures that were considered, and not built

| Option | What it leaves |
| --- | --- |
| Derive the new author from the withdrawn steps | The two remakes are the same only if the laptop had the same edits of colleagues both times. Otherwise they dispute the ids, and are doubled as now. |
| Save a digest of each withdrawn edit with its remake | It looks right. But the laptop must read it before it remakes anything, and today it remakes at the first sign of a dispute, before it has caught up. Words typed among the dropped ones must move too, in both clients. |

## The test

`ClonedLaptopTest.soAreAClonesWords…` is expected to fail.
