# Four commands acted elsewhere, or said the wrong thing

**Found by** an independent tester.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Italic, pressed with headline words selected, formatted the body. | The buttons always moved the focus to the body. | They are off from when another text or field takes the caret. |
| Paragraphs from a web page were numbered 1, 1, 1, also in the HTML. | The paste has empty lines between them, and each ends a list. | Making a list or a table removes them in the same edit. |
| Replace all said "That edit was not made" after replacing five matches. | It told of the match that it left as a refusal. | It says "Some matches were left." |
| A reader got no message for Backspace, a paste or Ctrl+B. | CodeMirror swallows those before the browser reports any input. | The page listens for the keys and the clipboard too. |

The list could also have run on across empty lines. But sign-offs keep hashes of the HTML, so the bytes for a stored story must never change.

**Tests.** `two-undoing.test.ts` has the first, second and fourth. `exact-deletes.test.ts`, "Replace all leaves a match", has the third.
