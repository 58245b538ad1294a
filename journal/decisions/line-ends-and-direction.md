# The editor adapts to a paragraph's line end and direction

A stored CRLF is hidden and treated as one line end, and the text is never rewritten. Each paragraph
gets a `dir` from its first letter, which both the browser and CodeMirror follow.

## CRLF

Typing at a line's end went between CR and LF: `Twelve died\r, police say.` CodeMirror can fold the pair
into one position, but then its positions are not the story's, and every feature would need a mapping.
Removing the CRs would be an edit that nobody made. So two filters move any selection or edit out of
the pair.

Our first version also made every CRLF an atomic range. CodeMirror pushes a position in such a range
forward, so ArrowDown onto a short line skipped to the start of the next one. Now only the CRLF just after
the caret is atomic, and only for keys.

## Direction

`unicode-bidi: plaintext` drew Arabic correctly, but CodeMirror reads the CSS `direction`, so Home and End
were swapped. The sign-off's box lacked even that rule, and drew Arabic from the left.

`dir="auto"` would do for most lines. But it makes a blank line left-to-right, so between two Arabic
paragraphs the left arrow would enter it and turn back. So we find the first letter ourselves, and a blank
line follows the paragraph above.
