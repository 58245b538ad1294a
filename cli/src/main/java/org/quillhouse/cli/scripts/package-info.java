/// `cat`, `put` and `tail`, with which a script reads, writes and follows one story.
///
/// Start at [PutCommand]. It is idempotent, by a protocol ([PutLog]) that relies only on R5 and
/// R10. Tests: `PutAttemptTest`, `TextDiffTest` and `ScriptsTest`.
package org.quillhouse.cli.scripts;
