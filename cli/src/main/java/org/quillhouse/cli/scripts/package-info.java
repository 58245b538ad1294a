/// `cat`, `put` and `tail`, with which a script reads, writes and follows one story.
///
/// Start at [PutCommand], which takes the steps that `node.put` chooses. Test: `ScriptsTest`.
package org.quillhouse.cli.scripts;
