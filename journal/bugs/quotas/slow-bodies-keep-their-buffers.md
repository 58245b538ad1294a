# Bodies sent a byte at a time used up a node's direct memory

**How it showed.** 600 connections with no token made a node lose its peers up to 21 times in 40 s.

**Cause.** Each part of a body kept the 16 KB buffer that it was read into, and only its length was
counted. A WebSocket message's fragments kept their objects in the same way, and one byte of the
next frame kept the buffer of a frame of 1 MB.

**Fix.** `ArrivingBytes` copies each part into one array, for bodies and for fragments.
`FrameDecoder` gives up a buffer that is mostly spent. The limit on a body's number of parts is no
longer needed.

**Test.** `HostileCallersTest.aBodyThatComesAByteAtATimeKeepsNoBuffers` and
`aByteOfTheNextFrameDoesNotKeepALargeFramesBuffer`.

**Cost.** A body is copied about twice as it grows. Not measured.
