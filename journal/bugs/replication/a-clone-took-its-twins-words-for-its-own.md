# A clone took its twin's words for its own

This bug is fixed, and was in no release. It put a cloned laptop's words in the story twice.

**How it showed.** At ee8be83d, `./quillhouse simulate --seed 2714` fails. Two clones shared an author. One had made steps 0 to 14,
and none was acknowledged. Its twin's steps 0 to 17 were saved, and came as a page and then three typed characters.

**The cause.** A page waits in `Download`, and typing may pass it if the replica has all that the typing needs. That was judged by
counts alone. So the twin's steps 15 to 17 were applied on top of the clone's own, before the page had shown the fork.
The rebase then made those three characters again, with the clone's own. Edits from a standby had the same check, and so had the browser.

**The fix.** An edit is applied out of turn only if it builds on no unacknowledged step of the laptop (R8). Otherwise it waits for the
pages before it. If it came from a standby it counts as a gap, so a typist may move where she would have stayed. That cost is unmeasured.

**A wrong guess.** We first suspected the standby's acknowledgements. They were right.

**The tests.** `LaptopStandbyTest` and `standby.test.ts` each have a clone whose stand-in builds on ids that it has used.
