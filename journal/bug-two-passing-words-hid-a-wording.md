# Words that came and went left a wording that nobody had seen, without a mark

Open. It breaks promise 27, and now and then it fails a random test.

**Found by** a tester of the marks, who played far more of the scripts of `clash-marks-model.test.ts` than a run does. Of 1.38 million, eight
left such a wording. Each does so at 1a964505 too, and the five that were read all had words that came and went.
It was seen on replicas, and not tried in browsers.

In "He is not guilty.", Ben adds "yet" and then deletes "not". Ana adds "really", and Cleo, who has only that, deletes it. Ana gets Ben's
edits and deletes "yet". Nobody typed with "He is guilty." on their screen, and it has no mark.

**Cause.** `isHarmless` judges edits in pairs. A delete is harmless beside an edit whose author never had those words, or cut them too,
since that author saw the result. With several such deletes every pair can be harmless, though each author lacked something else.

**Tests.** "two words have come and gone" is expected to fail. The property before it, "a wording that was on nobody's screen", draws 1,000
scripts with a new seed, so it fails for this reason in about one run of 170. It was left as strict as it is.

**No fix was tried.** The review would have to ask whether any one author had the whole wording, in a way that does not depend on how a replica
has cut its pieces. The model's first property judges in pairs too, and would forbid that mark, so it would have to change as well.
