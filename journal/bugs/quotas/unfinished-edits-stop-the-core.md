# Two offers of unfinished edits stopped a node's core for minutes

**How it showed.** Each offer began 40,000 transactions and finished none. A key in another story
was not saved after 45 s.

**Cause.** Once the user's 48 MB were full, each new upload looked at all the others for one to
discard.

**Fix.** A laptop's offer is refused once it has begun 16 transactions that it does not hold whole,
and a user has at most 256 uploads. An honest offer cuts one, at its end.

**Test.** `NodeMemoryLimitsTest.oneOfferBeginsOnlyAFewTransactionsAndOneUserOnlyAFewHundred`.

**Cost.** If more than 256 laptops with one token send large edits to one node at once, some must
resend.
