# An interrupted `archive --again` sent people to a story that did not exist

**How it showed.** A tester stopped `archive --again` after its first order, and ran it again. The story in which people had
been working said for good that it carried on as a story that was never written.

**Cause.** The second run drew another successor, and skipped the replaced story because that was archived already. So it
also left a successor's own successor open, with the words that were to be left out.

**Fix.** `--again` gives the new successor to every story in the line.

**Test.** The end of the first case of `ArchiveTest`.

**Cost.** One order for each story in the line.
