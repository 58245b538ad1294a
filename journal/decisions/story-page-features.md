# A story's page is a list of features

Each feature is a function that is given the page's shared parts, and may add an extension to the editors and buttons to the top bar. What
the user may do is one value, `Member`, which is fixed until the page loads again.

`showStory` was one function of 145 lines and 47 imports that every new feature had to edit. Four places asked for the user's role, so a
restricted story's read-only member got a full editor, whose edits no node would take.

| A member who may only read | Result |
| --- | --- |
| Work the level out from the access records in the story | It works offline at once, but repeats the node's rules in TypeScript. |
| Switch every control when the level changes | Every pane would need to listen. |
| Ask a node, remember the answer, and load again if it differs | **Chosen**, as for a new role. On a first visit the editor takes keys for one round trip. Those are refused, and can be set aside. |

The review's annotations were parsed in two places, and now have one typed codec, as comments do. Comments, suggestions and links share one anchored range.
Spikes and the notes of release 0.1 are still told by a prefix, each in one file. The laptops' recovery was not put behind one interface.

## Following a moved comment

The old rule looked for the same words nearby, so "12" was lost whenever its sentence moved. It now reads what its deleter cut around it, and finds that in their next pastes.
My first version compared with the whole insert. It worked until the paster typed one more key, which the history joins to the paste. It now compares with the paste's transaction.
