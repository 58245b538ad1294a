# Refills and moves copy ranges of keys

A disk that lacks many of a shard's stories fetches the quiet ones in ranges, as the bytes that they have on the source's disk, and writes them in
ordinary batches after checking each against its digest. Anti-entropy then runs as before, and is still the only proof.
