package org.quillhouse.cli.confirm;

import java.util.List;
import java.util.function.Supplier;

/// What `confirm` will decide about one kind of [Waiting] thing, if the admin agrees.
///
/// @param lines show the admin all that will be put in force
/// @param questions ask for what only a person can know. The right answer to each is yes.
/// @param putInForce does exactly what was shown, and returns a sentence that says so. It throws a
///   `SetupException` if that has changed meanwhile. It must be safe to interrupt and to repeat.
record Proposal(List<String> lines, List<String> questions, Supplier<String> putInForce) {}
