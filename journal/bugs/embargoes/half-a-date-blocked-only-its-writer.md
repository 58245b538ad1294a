# Half of a date no longer blocked a colleague's sign-off

A second reader of two changed tests found it, before any release. While one editor was typing a first embargo, another could send the story.

## The cause

0.2.0 stored half of a date in place of the embargo, which let a reporter lift it. The first fix stored nothing, and so lost the block.

## The fix

The two jobs are now apart. The last real time stays in force, and a story is *unfinished* while the latest change that counts is no time.
The page stores a marker for half of a date, and nodes send no words of an unfinished story. A reporter's marker over an embargo in force does not count, as in 0.2.0.

## The test

The two tests in `sign-off.test.ts` and `firefox.test.ts` are as they were in 0.2.0. `embargo-changes.tsv` has the rule for both languages.
