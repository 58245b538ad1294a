# A PUT of a few words could end a node (fixed)

**How it showed.** A tester of the core found two ways for one reporter, within her share, to run any node out of heap.
She wrote 66 million characters as the parts of a plan in the field `put`, with two votes for it, and sent a PUT. Or she
typed 30 million emoji, and sent a PUT with `If-Match`.

**Cause.** A PUT joined a plan's parts before it asked for memory. It asked for 6 bytes for each code point of the text,
where an emoji took 10 to build and 14 to hash. The estimate for a PUT's own replica had hidden both, and a PUT to a
[heavy story](junk-stopped-every-put.md) has no replica.

**Fix.** Parts that are longer than any plan count as no plan, and memory is asked for before shorter ones are joined.
A text is counted in UTF-16 units before it is built, and hashed in slices. Reading the rest of the path found three more
things that are now asked for: the decoded body of the request, the votes of the `PutLog`, and the ids in a plan's stamps.
Lists of references to a story's fields and authors, and the tables of `TextDiff`, are still not counted. They are about 20 MB at most.

**Test.** `PutMemoryTest`.

**Cost.** A character beyond U+FFFF counts twice towards the 30 million at which a PUT gets 413. A user who forges about
300,000 votes in a story gets 413 for her own PUTs to it. A PUT passes over the text's pieces once more, which was not timed.
