# The words before a large paste could have no receipt

**Found by** an independent audit of this journal.

**How it showed.** A laptop whose download broke inside a paste showed its author's earlier words, and could not return them after a restore.

**Cause.** A chunk has one receipt for each author, for the steps up to its end. One that ends inside a transaction proves nothing until the rest has come. Live edits were already cut before a transaction.

**Fix.** The node first sends such a page up to the transaction. That costs packing and sending less than one page more, for each such paste in each download. Moving the receipt back would cost nothing, but would change what a tag means in both clients.

**Tests.** `CatchUpReceiptsTest`.
