# Removing invisible characters joined two lines' figures

The sign-off's "Remove them" now puts a new line in the place of an invisible line break, or a space in the headline and the fields.

**Found by** a tester of the clients. A script had put "Dead: 12", a carriage return, and "5 injured." After "Remove them", customers got
"Dead: 125 injured." So it was with VT, FF, NEL, U+2028 and U+2029.

**Cause.** Every run of invisible characters was replaced by nothing.

**Test.** `sign-off.test.ts`, "removing invisible characters keeps a script's lines apart". The fix has no cost.
