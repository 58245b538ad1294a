# A browser's transaction was none if it began with a field or an annotation

**How it showed.** A tester of the clients found it, with no fault. In the npm client, a `transact` set the slug and then
replaced the text. A watcher saw an empty story, and then the new text in parts. When the program died meanwhile, the story
stayed empty. The editor's "Restore this version" did the same if a colleague had just changed a restored sentence, since
it then begins with a claim. That broke promise 28.

**Cause.** A transaction's size is known only at its end, and was then written into the causal index. Edits of the text get their
stamps from there. But fields and annotations are kept whole, with the stamp that they were made with. Java is told the size beforehand.

**Fix.** `History.setTransactionSteps` also gives the kept edit its new stamp. A field now counts towards the limits on one edit.
`setField("headline")` from plain JavaScript was saved where nobody saw it, and now throws.

**Tests.** `transactions.test.ts`, "a transaction that begins with", and two in `npm-client.test.ts`.

**Cost.** None.
