# Search missed "UN's" and "AT&T's", and called its answer whole

**How it showed.** A tester of [the fix for elided articles](search-missed-words-beside-invisible-marks.md) searched for
"UN", "AT&T" and "Dell". Stories that had those names only with a possessive were not found.

**Cause.** That fix dropped articles before possessives, so "UN's" was the Italian "un'" and the word "s".

**Fix.** The possessive goes first, in the index and in the page.

**Tests.** Two cases of `StoryIndexTest.aWordIsFoundWhateverStandsBesideIt`, and `search-terms.test.ts`.

**Cost.** An index that has the wrong rule is built again.
