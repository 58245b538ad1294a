/// Options and clients that several commands share.
///
/// Start at [AdminClient]. These are tested through the commands, in `CommandsTest`.
package org.quillhouse.cli.common;
