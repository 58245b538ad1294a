# A rebase showed a comment twice

**Found by** the whole suite, in its first run after suggestions had become threads.

**How it showed.** A cloned browser showed its unsaved comment twice once it was back online, and one card pointed at its twin's letters. The story had the comment once.

**Cause.** A card had begun to stay while its reply box had the focus, so that a colleague's answer would not take the box away. A rebase makes every thread anew, and the old card stayed too.

**Fix.** An empty box keeps only a card whose thread is still the story's.

**Test.** `cloned-laptop.test.ts`, "a cloned browser keeps its unsaved comments".
