# One of a link's two addresses was dropped with no card

**How it showed.** Two people linked the same words at once, and one address vanished unnoticed.

**Found by.** An independent audit of the stated limits.

**Cause.** The review looked only at text and fields.

**Fix.** Overlapping links with different addresses, made unaware of each other, get a card like a field's. Choosing a value on such a card is refused while Suggest is on, which a field's card had also let through.

**Test.** `chosen-places.test.ts`, "two addresses for one link".
