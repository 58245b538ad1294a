/// The record of a fault run, and what the checker rebuilds from it.
///
/// Start at [HistoryEntry], whose names and fields are the format of `record.jsonl.gz`.
/// [StoryHistory], [RecordedEdit] and [TrackedCharacter] are the checker's working data: `check`
/// fills in their fields as it reads the record. `CheckerTest` covers this package.
package org.quillhouse.trials.faults.history;
