/// The commands by which an operator gets a ruined story back: `history` and `archive`.
///
/// Start at [ArchiveCommand]. Tests: `ArchiveTest`.
package org.quillhouse.cli.archive;
