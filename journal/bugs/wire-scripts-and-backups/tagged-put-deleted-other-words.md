# A PUT with `If-Match` deleted words that its script had not seen

**How it showed.** A script's PUT of "guilty" was abandoned halfway. Its next PUT, with the right tag,
first saved "guilty" and then deleted it. Promise 21 allows only words of the tagged text to go.

**Cause.** An [earlier fix](refused-put-changed-the-text.md) chose that, so that a PUT would not
bring words in and then refuse to replace them.

**Fix.** A tagged PUT replaces only the tagged text. Three rules keep an abandoned plan out of its way:

- A plan that was only proposed is cancelled, by a vote for an empty plan, once its PUT cannot be
  running. Cancelling at once let two live PUTs with one tag undo each other's proposals.
- A node that has voted for its own plan sends it even if the caller hangs up. So a plan is left chosen
  and unsent only if its node dies or runs out of time.
- Such a plan may be on a disk, and may be saved at any time. The tagged PUT waits until the other
  cannot be running, saves the plan, and answers 503. Its repeat gets 412.

A chosen plan could be cancelled only by saving other content under its ids. That is an equivocation,
which raises an alarm, and makes the first PUT's laptop send its words again under new ids.

**Test.** `TaggedPutTest`, and two cases in `AbandonedPutTest`.

**Cost.** In the last case the abandoned words stand until the script reads the text and puts it again.
Each plan has one more value in the field `put`.
