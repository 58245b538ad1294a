# `token` did not give an old folder its id

`quillhouse token` now writes a missing `desk.id`, as the other commands do. The manual named it as the way to get one, but it has its own `--dir` and skipped that step.

An audit of the fixed bugs found that this fix had no test. The test that we then wrote from the manual, `OldClusterFolderTest`, failed at once.
