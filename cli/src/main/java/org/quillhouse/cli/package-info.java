/// The `quillhouse` command, built on picocli. The commands that set up, run and inspect a cluster
/// are here, and the others are in the subpackages.
///
/// Start at [Quillhouse], which lists them all. Tests: `CommandsTest`, `UpTest` and
/// `ReplayCommandTest`.
package org.quillhouse.cli;
