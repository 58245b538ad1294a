# A suggestion left the text in silence

**Found by** an independent tester of 0.4.0.

**How it showed.** A colleague changed or moved the words beside two suggested paragraphs. They vanished from the body, and could hardly be selected in their thread.

**Cause.** A writer was told only about the suggestion that her caret was in. A thread's quote is a button.

**Fix.** She is told whenever one of her open suggestions stops fitting. Its thread then has the new words in a box that one click selects.

**Test.** `crossed-decisions.test.ts`, "a writer is told".
