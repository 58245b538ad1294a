# A flash missed its buyers in silence

**Found by** an independent tester.

**How it showed.** Customers bought by desk and language. A flash from a new story, which had neither, was "Released", and they got nothing. So was one for the desk `politcs`.

**Cause.** Nothing compared a story's fields with what had been bought until a customer polled.

**Fix.** The dialog asks a node, which uses the feed's own rule, and says "Reaches 2 of 4 customers". It warns if somebody buys by a field and nobody buys this value, and needs a confirmation if nobody is reached. We considered giving the page the purchases, but that would have been a second copy of the rule. A flash waits at most 2 s for the answer, and goes without it. Customers with no record cannot be counted, and get everything anyway.

**Test.** `reach.test.ts` for the page, and `OpenApiTest` for real nodes.
