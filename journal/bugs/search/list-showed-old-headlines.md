# The desk's list showed old headlines, and said that it was whole

A list now reads from the disk each story that it shows, if the index lacks a change from over 3 s
before. If it cannot, the answer says `partial`.

- **How it showed.** While the indexer was busy, a corrected headline, slug or excerpt stayed in the
  list for as long as that lasted.
- **Cause.** A plain list waited only for new stories and new states.
- **Fix.** `Lookup.answer`. Waiting for every story would have made the list partial on a busy node.
  A story of over about 50,000 typed characters may still lag, as promise 25 has always said.
- **Test.** `StalledIndexerTest.aListShowsACorrection` and `aListThatCannotReadACorrectionIsNotWhole`.
- **Cost.** A list may read as many small stories as it has rows. Not measured.
