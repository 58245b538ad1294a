# A program that started without DNS needed 10 s to connect after a heal

**How it showed.** By reading. The `quillhouse` command shortens the JDK's memory of a failed look-up,
but a program that embeds the library has the default of 10 s.

**Cause.** That setting is for the whole JVM, and is read once, so a library cannot choose it.

**Fix.** The JDK remembers a failure by the name's spelling, and DNS ignores case. After each failure the
library also asks with other letters as capitals.

**Test.** `DiallerTest.aNameThatCouldNotBeFoundAtTheStartIsFoundAsSoonAsItIsPublished`, with the real JDK.

**Cost.** One more look-up for each dial while a name fails. A name of only two or three letters has few
spellings, and can still wait.
