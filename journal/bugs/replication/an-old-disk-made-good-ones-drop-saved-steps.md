# After a blackout, an old disk made the good ones drop saved steps

A home that is copying now claims nothing in its reports while one of its quarantines is not yet on
its disk. A reviewer found the bug where two fixes met: homes
[doubt their disks after a reboot](../disks/a-restored-snapshot-gave-old-text.md), and a home that is
copying [believes its intact sources](returning-home-dropped-saved-steps.md).

**How it showed.** Three votes saved a forger's "guilty", and the homes then quarantined the author.
All lost power, and C came back from an earlier snapshot or copy. A and B could reach only C, whose
disk was slow. Both dropped the words, and C then did too. They were on no disk, though only one had
been lost. It needs a hostile or cloned laptop.

**The cause.** After a reboot all three homes are copying, and each counts the others as intact. C
took the words and then the quarantine, as it should. But a report counts only the steps on disk, and
lists the quarantines in memory. So C said "quarantined, with no steps", which A and B took as proof
that the words had never had three votes.

**The fix.** `Equivocations.claim`. The write that records a quarantine also holds every step that
the home has, so after it the report is true.

**The test.** `CopyingHomeTest.anOldDiskThatIsStillWritingTheWordsIsNoEvidenceAgainstThem`. The model
cannot show it, since its writes take no time.

**The cost.** After a blackout, a shard with a disputed author may need one more round of
anti-entropy. Not measured.
