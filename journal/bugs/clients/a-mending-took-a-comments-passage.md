# A mending took a comment's passage away

**How it showed.** It was found by reading, and then staged. Two crossed recoveries gave " guilty not", and a comment
was on "guilty". Once the mending had made that " not guilty", the comment's passage was empty, as if the word had
been deleted.

**Cause.** A mending moves words by deleting them and typing them again. A comment names the old characters, and
`findPassage` did not read the notes that link those to their copies. It looked for the same words instead, but for
fewer than 16 characters only at their old place.

**Fix.** If either end of a passage is deleted or missing, `findPassage` follows the notes to its other forms.

**Test.** "a comment keeps its passage when that is moved", in `mending.test.ts`.

**Cost.** A page with such a comment reads the story's notes once, and again when more arrive. A false note
can move the highlight of a comment on its writer's own deleted words. Speed was not measured.
