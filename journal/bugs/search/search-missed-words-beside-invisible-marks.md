# Search missed words beside invisible marks, and called its answer whole

**How it showed.** A tester put ordinary foreign text into stories. "Macron" was not found between French quotation
marks, "Apple" before a direction mark, "Bundeskanzler" with a soft hyphen, "Élysée" after "l’", or any word inside a Thai
sentence. Two words that were typed with a Japanese or a no-break space between them were sought as one phrase.

**Cause.** Unicode's rules keep all of these inside one word, and a search was cut only at ASCII spaces.

**Fix.** Invisible characters and elided articles are dropped, as accents are. `WordSplitter` ends a word at a narrow
no-break space, and cuts Thai, Lao, Khmer and Burmese into letters, as Chinese is. Any space separates a search's words.
The page's own search follows.

**Tests.** `StoryIndexTest.aWordIsFoundWhateverStandsBesideIt`, and `search-terms.test.ts`.

**Cost.** Each index is built again at the first start. In those four scripts a search also matches part of a word,
and their stories have more terms. Not measured.
