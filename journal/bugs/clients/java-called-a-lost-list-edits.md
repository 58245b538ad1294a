# The Java client called a lost list "edits by (access)"

It now says "a lost change to this story’s list", as the browser's client does.

**How it showed.** An independent tester saw it after a restore without receipt keys, in the refusal that says what the desk awaits.

**The cause.** Changes to a list are stored under the user name `(access)`. [The same fix in the browser](../editor/a-lost-list-was-called-words.md) had left out its twin.

**The test.** `RemovedUserTest.heIsToldThatALostListIsAwaited`.
