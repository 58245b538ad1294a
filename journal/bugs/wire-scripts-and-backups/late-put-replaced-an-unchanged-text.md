# A late PUT replaced a later one that had changed nothing

**How it showed.** A story read "Not guilty". A script gave up on a PUT of "Guilty", put "Not guilty"
and got 200. The first PUT then took effect.

**Cause.** The [guard](abandoned-put-replaced-a-later-text.md) compares the times at which PUTs
arrived, and only one that changed something recorded its time.

**Fix.** A put that changes nothing takes a turn in the `PutLog` too. If each did, a script that repeats
its text every second would use up its share of the story in hours. So the second such turn in a row is
*quiet*. After it they write nothing, but answer only on a read that begins a second after they
arrived. A put that would change the text first writes "wake". Once that is saved, it records that
unwritten puts may have arrived until a second ago, and any older put gets 503. Either the quiet put's
read finds "wake", or it arrived before the recorded time.

**Test.** `LatePutTest.aStalledPutDoesNotReplaceALaterOneThatChangedNothing`, and `RepeatedPutTest`,
which lets abandoned PUTs go on at random.

**Cost.** The first two unchanged puts each take two saves and one of the story's authors. Later ones
take at least a second. The change after them takes two more saves, and gets one 503 if its node needs
over 1.25 s for the first. An empty PUT to a new story makes that story. Not measured.
