# A move began a test's upload anew

**Found by** a developer who repeated the test on overloaded processors.

**How it showed.** "an upload that breaks off saves nothing…" sent 1.6 to 3.2 MB after the break in 4 of 8 runs, and not 0.6.

**Cause.** A second or two after an open, a node may advise a nearer one. A tab that moves in mid-upload leaves its parts behind, and sends them again. A quick run ends before that.

**Fix.** That test's line drops the advice. The product was [mended later](../clients/a-move-began-an-upload-again.md).

**Test.** `cluster.test.ts`. It kept to its bytes in 25 runs. On starved processors it can still fail earlier, when the read of the saved text gets a 503.
