# A waiting read kept a story's fields in memory, uncounted

**How it showed.** By reading, and then in a unit test. A snapshot of a story with 1 MB of field changes said that it kept 2 KB alive. No node has
been seen to stop of it.

**Cause.** `TextSnapshot.keptBytes` counted the authors' logs. A snapshot also holds all field changes and annotations, which are kept beside those.

**Fix.** It counts them as their story does.

**Test.** `TextSnapshotTest.theFieldChangesThatItKeepsAliveAreCounted`.

**Cost.** On a node that is short of memory, a read of a story with megabytes of them can now get 503, as one with that much text does.

**Found by** reading the code. A developer then staged it.
