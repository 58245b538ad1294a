# One item that a customer could not take held back all its kills

**How it showed.** A reviewer pushed 4.6 MB to a receiver that answers 413 above 1 MB, and to one that reads 2 Mbit/s. Neither ever got the kill of another story.

**Cause.** A customer had one queue, and the 10 s for an answer included the upload.

**Fix.** Order is kept for each item. A revision that has been refused three times gives way to a later one. What is still owed is saved with the place. An upload is timed by its progress.

**Test.** `OutboxTest`.
