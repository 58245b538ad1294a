# A second restore forgot the first one's questions (partly open)

**Found by** an independent tester, with real nodes.

**How it showed.** A restored cluster was backed up before `confirm`, and that backup was restored. `confirm` asked only about kills since the second backup, so a truthful yes released words whose kill the first restore had lost.

**Cause.** The first backup's time and the question about archivings are orders, and a backup does not carry those.

**Fix.** The question now also names any earlier loss that was never confirmed. It cannot give that loss's time, and the question about archivings is still not asked again. Both need the backup to say that its cluster was waiting.

**Test.** None.
