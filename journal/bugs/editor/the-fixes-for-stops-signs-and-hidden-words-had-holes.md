# The fixes for stops, signs and hidden words had holes of their own

**Fixed.** All four came from the same day's fixes, and none was released.

**Found by.** An independent tester, on real nodes and with Chromium's pixels.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A correction of a take that ended in "Mio." carried an unsent sentence, and nothing was asked. "U.S." had always done so. | The longer list of abbreviations is safe for cards, where a stop that is overlooked only widens one. The sign-off used it too, where that is the unsafe side. | The sign-off counts any stop that may end a sentence. | `as-shown.test.ts` |
| "कोविड-19" did not find "कोविड 19". | A hyphen after a letter with no case was read as a minus. | It is one only after Chinese or Japanese, and a search does not insist on it there. | `EveryWordTest` |
| An import dropped drawn words, such as a label with `translateX(-100%)`, an outlined figure or a ticker, and refused `color-mix()`. | We guessed that what may be out of sight is, and knew too few spellings. | What depends on the layout is refused. Variables, prefixes, outlines and mixed colours are worked out. | `html-cases.txt` |
| A table that was copied offline went out unchecked, after its original was mended and checked. | A later Lamport time was taken to mean that its writer had seen the mend. | Stamps must show that. | `MovedTablesTest` |
