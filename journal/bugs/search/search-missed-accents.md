# Search missed Greek, Cyrillic and combining accents

Words now lose their case and accents in any script before they are indexed or sought. An index that
was made by the old rules is built again.

- **How it showed.** "López" with a combining accent was found by no spelling. "ΑΘΗΝΑ" did not find
  "Αθήνα", nor "Горбачев" "Горбачёв".
- **Cause.** Lucene's filter folds only Latin letters that have their accent built in.
- **Fix.** `CaseAndAccentFilter` decomposes a word, drops its accents and folds the final sigma. The
  page's highlighting folds that sigma too. Marks that make another word, as in Hindi and Japanese,
  stay.
- **Test.** `StoryIndexTest.aWordIsFoundWhateverItsCaseAndAccents`, and the two beside it.
- **Cost.** Each node rebuilds its index once. Russian "й" now matches "и".
