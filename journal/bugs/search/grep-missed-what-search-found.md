# `grep` missed a name that search found

**Found by** an independent tester, on three unchanged nodes of 0.4.0.

**How it showed.** `grep "Anna Weiß"` missed a headline with "ANNA WEISS". By its own manual it also missed other accents, and every ending. A name that it misses is never purged.

**Cause.** It had its own idea of equal words: a regular expression that ignores case one character at a time.

**Fix.** `Phrase` uses the search's own analyser, in each language that the story has had, beside a plain match inside longer words. So `grep` follows any later change of search.
It still wants the words together and in order, where a search without quotation marks takes them anywhere in the story. Otherwise "Jane Doe" would name every story with a Jane and a Doe.

**Test.** `PastWordsTest.itFindsEverySpellingThatASearchDoes`.
