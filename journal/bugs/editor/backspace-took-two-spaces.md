# One Backspace took two spaces at the start of a line

**How it showed.** A tester pressed Backspace once after four leading spaces, and two were left.

**Cause.** CodeMirror's standard Backspace removes a whole indent.

**Fix.** The editor binds its strict variant.

**Test.** `everyday-editing.test.ts`, "Backspace takes one space".

**Cost.** None.
