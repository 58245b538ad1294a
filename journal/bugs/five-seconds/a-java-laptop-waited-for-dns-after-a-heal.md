# A Java laptop that knew its server by name needed 10 s after a heal

**How it showed.** After an outage of 45 s that included DNS, a key was saved 5 to 10 s after the heal.
By address it took 0.2 s.

**Cause.** Each dial looked the name up. The JDK forgets an answer after 30 s, and remembers a failure
for 10 s.

**Fix.** `HostAddresses` answers with the last address that was found, and looks the name up again for
the next dial. For a laptop that starts with no network, the `quillhouse` command has the JDK remember
a failure for 1 s. The library [does without that setting](the-library-remembered-a-failed-name.md).

**Test.** `DiallerTest`. The command's setting has none.

**Cost.** After a name has moved, one dial goes to the old address.
