# A flash hid unsent changes

**How it showed.** "Dead: 12" went out whole, and was corrected to 31. After the headline had gone as a separate item, neither the page nor the list showed "Unsent changes".

**Found by.** An independent tester, in Chromium against three real nodes.

**Cause.** Both looked only at the live item that was signed last, and gave up if that was an excerpt.

**Fix.** Both take the latest live item whose last words were the whole story.

**Test.** `sent-fields.test.ts`, "a separate flash".
