# A first set-up that was stopped left a folder that `up` refused

**How it showed.** By reading, and then staged. `./quillhouse up` was killed while it made its cluster. Every later `up`
said that the folder "already holds a cluster, or part of one". So did `init`.

**Cause.** Nothing told a half-made folder from a real cluster's that had lost its `cluster.json`.

**Fix.** A file called `unfinished` is there from before the first node's folder until `cluster.json` is written. The next
attempt then starts afresh. The file is locked, so two commands at once do not spoil each other's work.

**Test.** `UpTest.aFirstSetUpThatWasStoppedIsBegunAgain`.

**Cost.** The half-made node folders are moved to `abandoned-N`, and nothing deletes them.
