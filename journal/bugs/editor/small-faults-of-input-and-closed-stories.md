# Small faults of input, and of closed stories in the npm client

A tester of the clients suspected these six by reading, and a test then showed each. Five are fixed, and one is open.

| What happened | Cause | Fix | Test |
| --- | --- | --- | --- |
| A byline of over 200 characters was cut short without a word. | The browser's `maxlength` does that. | The edit is refused with a notice, also for the slug and the dateline. | `everyday-editing.test.ts` |
| A dropped Latin-1 file had U+FFFD for "£". | CodeMirror reads every file as UTF-8. | A drop with U+FFFD is refused with a notice. | `everyday-editing.test.ts` |
| `put` and PUT replaced a story by a lone byte order mark. | That is not white space. | It counts as empty input. | `ScriptsTest`, `HttpPutTest` |
| `upToDate` never settled for a closed story. | Nothing brings one up to date. | It rejects. `saved` still waits. | `npm-client.test.ts` |
| A closed story's `onChange` fired after a new `open`. | Both share a copy that has unsaved edits. | A closed story tells nobody. | `npm-client.test.ts` |

**Cost.** A UTF-8 file that really has U+FFFD must be pasted. No format changed.

**Open.** If one `onChange` listener edits the story, the next gets positions from before that edit. The text is right.
No fix was built. Shifting the positions would break "each to the text as the last left it" for a listener that keeps
its own copy. Refusing the edit would throw in programs that work today. `npm-client.test.ts` has an expected failure.
