# One exception in a Java watcher hung its laptop

**How it showed.** A watcher threw once. After the next key `text()` never returned, for any laptop
on that thread. A listener that threw in `onSaved` left `saved()` waiting.

**Cause.** Both are called in the middle of a change, which the exception left half made.

**Fix.** `Callbacks` logs whatever a watcher or a listener throws.

**Test.** `LaptopPoolTest` for watchers, and `JavaLibraryTest` for listeners.

**Cost.** One more call for each event. Not measured.
