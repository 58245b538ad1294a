# Sentences that were added to a Japanese or a Thai take were missed

**Found by** an independent tester, in 0.4.0 and after it.

**How it showed.** After a sentence was added to a Japanese take's paragraph, New take said that nothing was new. A Thai one went out with a correction, unasked.

**Cause.** A take ended only at a space after a stop. Japanese has no space there, and Thai has no stop. In any language, a take that went out in mid-sentence also swallowed all that was later added to its paragraph.

**Fix.** A take is its words with the rest of their sentences. For takes, a space between Thai or Lao letters ends a sentence, and in any script without spaces between words any space or stop may. The review's sentences are unchanged, so no card changes.

**Cost.** Thai also puts spaces between phrases, so a correction that adds a phrase needs a tick.

**Tests.** "a sentence that is added", in eight ways of writing, and "what follows the finished sentence" in `page/takes.test.ts`.
