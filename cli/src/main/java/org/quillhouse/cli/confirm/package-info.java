/// The command `confirm`, by which an admin puts in force what a restore or a rebuild has left in
/// doubt. Start at [ConfirmCommand]. Each kind of thing that can wait is a [Waiting].
///
/// Tests: `ConfirmationTest`.
package org.quillhouse.cli.confirm;
