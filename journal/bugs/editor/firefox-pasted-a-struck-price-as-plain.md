# Firefox pasted a struck-out price as a plain one, and nothing said so

**How it showed.** A page's style sheet struck out "£40" beside "£25". Copied in Firefox, it was pasted as "£40 £25" with no notice.

**Cause.** Firefox copies classes, and not the sheet that gives them their meaning.

**Fix.** The truth cannot be known, so the page asks. It does so whenever a part of the copy has a class, or is a bare `span`, and the copy does not say what that does.
Marking each such part in the text, as is done for figures that touch, would mark most links of a real page. Guessing from names such as `old` would miss all the others.

**Test.** `firefox.test.ts`, "a price that a style sheet struck out", through a real Firefox's clipboard.

**Cost.** Most pastes from a web page in Firefox get the notice. The words are still saved as plain ones until the user acts, which docs/editor.md says.
