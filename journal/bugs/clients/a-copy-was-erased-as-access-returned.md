# A copy was erased as its user got access again

The suite found it on a busy machine, before any release. A test hung twice while it closed its pages, which were all loading themselves again.

## The cause

The order to erase lasted until the story was live. So it erased the first part of the next download, and the page started afresh.

## The fix

The order ends with the subscription that got it. That a reload made the closing hang is our guess from the timing.

## The test

`restricted-story.test.ts`, "no node tells a removed user", now demands that no tab reloads.
