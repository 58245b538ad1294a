# A pasted picture vanished, and its caption became body text

**Found by** an independent tester.

**How it showed.** A paste of an article with a photograph had "The mayor in 2019" as a paragraph, with no notice.

**Cause.** Only a paste with no text at all was refused for its picture.

**Fix.** The caption becomes `[Picture caption: …]`, as struck-out words are spelled out, and the page says that a picture was left out. Dropping the caption would have lost words that the user had selected.

**Test.** `pasted-pages.test.ts`, "a pasted picture is said to be left out".
