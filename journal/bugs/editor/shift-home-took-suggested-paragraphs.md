# Shift+Home took suggested paragraphs

**How it showed.** Under Suggest, Shift+Home in a new paragraph also took those before it, and the real lead. Shift+End, Shift+Up and Ctrl+Shift+Home took the wrong words too.

**Found by.** An independent tester, in a real browser.

**Cause.** Earlier fixes covered only the keys without Shift. The editor's own commands ran on the real text, where all the new words are one position.

**Fix.** Each of these keys works out a wanted position, and one function selects up to it. What is drawn as selected now follows from the selection itself.
A Mac's Cmd+arrows had the same fault, and have the same fix. Its Cmd+Backspace would have taken the real paragraph, and is refused there.
A step by a word went as far as a delete by a word would. It now passes line breaks and tabs, as it does with Suggest off.

**Test.** `suggested-selections.test.ts`, "selects the same, typed or suggested" and "on a Mac".
