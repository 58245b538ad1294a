# Archiving a story after a restore erased the last copy of lost words

**How it showed.** Reading the code, and then in a test. A browser returned after a restore, to a story
that had been archived meanwhile. It erased its copy, with words that the cluster lacked.

**Cause.** A node does not say what an archived story lacks, so the copy counted as saved.

**Fix.** A copy with the user's words that the new cluster has not confirmed stays, with a notice and a
button that removes it. So does an admin's, who may still read the story; that case has no test.

**Test.** `archive.test.ts`, "a copy from before a restore is not erased".

**Cost.** The notice also comes when nothing was lost.
