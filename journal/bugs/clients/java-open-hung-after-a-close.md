# A Java open hung after another opener's close

An independent tester found it on real nodes. Three parts of a program opened one story at once, and each closed it after reading. Only the first was ever answered.

## The cause

All openers shared one handle. Once the first had closed it, answering the second threw, and the rest were forgotten.
For the same reason, one part's `close` silently ended the others' watchers.

## The fix

Each `open` gives its own `Story`, as in the npm client, and the story closes with its last one. Openers are answered one at a time, and those who still wait keep the story.

## The test

`LaptopPoolTest.oneOpenersCloseEndsNobodyElsesStory`.
