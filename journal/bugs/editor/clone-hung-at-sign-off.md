# A cloned browser hung for good at Sign off

**How it showed.** A clone checked a mark while offline, and its edits were made again under a new
id. Its tab then froze at Sign off.

**Cause.** A rebase replaces the list of annotations with a shorter one. The review had read past
its end, and waited in a loop to reach it.

**Fix.** The review reads the new list from its start, and works out every mark again.

**Test.** `web/test/browser/cloned-laptop.test.ts`, "a cloned browser whose unsaved check is
dropped…".

**Cost.** Speed was not measured. No format changed.
