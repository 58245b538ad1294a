/// The upper bound for the keystroke benchmarks: three homes that do a key's job and nothing else.
/// Start at [Relay].
///
/// Never make it slower. If the protocol gains work that a key does not need, it skips that work.
package org.quillhouse.trials.bench.relay;
