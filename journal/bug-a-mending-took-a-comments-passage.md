# A mending took a comment's passage away (open)

**How it showed.** It was found by reading, and then staged. Two crossed recoveries gave " guilty not", and a comment
was on "guilty". Once the mending had made that " not guilty", the comment's passage was empty, as if the word had
been deleted.

**Cause.** A mending moves words by deleting them and typing them again. A comment names the old characters, and
`findPassage` does not read the notes that link those to their copies. It looks for the same words instead, but for
fewer than 16 characters only at their old place.

**Fix.** None has been tried. `findPassage` could follow those notes.

**Test.** "a comment keeps its passage when that is moved", in `mending.test.ts`, is expected to fail.
