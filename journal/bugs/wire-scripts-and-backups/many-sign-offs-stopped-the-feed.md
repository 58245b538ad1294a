# Many heavy sign-offs of one story stopped the whole feed

**How it showed.** A reviewer signed one story off 562 times, with 48 KB of fields, on nodes with heaps
of 128 MB. No customer then got past those to another story's sign-off, even after a restart. By
arithmetic, the default heap takes about 2,000.

**Cause.** Nothing bounded a story's sign-offs, and they grew too large for a node to load. Each was
then delayed for ever, and a cursor carries only about 30 delayed items.

**Fix.** `SignOffLimit` refuses more words once a story's sign-offs weigh 1/32 of the heap, or 16 MB.
It still takes a hold or a kill that stops an item, up to 3.5 times that, and
[a kill even then](a-full-story-refused-kills.md).

**Test.** `SignOffFloodTest` on real nodes, and `SignOffLimitTest`.

**Cost.** A story with over 10,000 ordinary sign-offs gets 422 for more words.
