# After trusted old copies, words came back before their list

Where no stand-in is made, a laptop's edits are now refused for a retry until the story has all of that laptop's lists.

**How it showed.** An independent tester found it in [the fix before](a-made-up-list-locked-everybody-out.md). All homes went back to old folders, and were trusted. An outsider was then sent restricted words, in 6 stories of 6.

**The cause.** We had assumed that only a restore or a rebuild loses a list, and the stand-in was all that kept a writer's own words back.

**The test.** `RemovedUserTest.soTheyDoIfAllDisksWentBack…`.
