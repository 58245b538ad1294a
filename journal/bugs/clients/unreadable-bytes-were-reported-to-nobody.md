# Unreadable bytes were reported to nobody

**How it showed.** By reading. A Java laptop moved whatever followed a bad frame into `….unreadable-N`, and opened the story without it. The code's comment said that this may be the only copy of words. The manual called the file safe to delete.
The laptop also zeroed the original without waiting for the copy to be synced, and deleted the copy when its user lost access to the story.

**Cause.** Nearly every such file is a write that a power cut tore, so all were treated as that. The bytes cannot tell the two apart, since a power cut can keep a later block and lose an earlier one.

**Fix.** The story's `.unsaved` mark decides. Without it every edit was saved, so the bytes are cleared, and no file is made.
With it they are synced to the file first, and the laptop reports that at every start until somebody deletes it: `LaptopListener.onDamaged`, a warning in the log, and the event `damaged`. Erasing a denied copy leaves the file, as it would leave unsent edits.

**Cost.** A power cut in the middle of typing now gives a report, though only the last 250 ms are gone. `WatchersTest` had demanded that an erasure remove such a file. It now waits for the story's own file to go.

**Test.** `DamagedStoryFileTest`. It needs the new listener, so it was not run on the old code.
