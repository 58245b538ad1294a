/// The record of a fault run, and the checker that holds it against each promise.
///
/// The checker knows nothing of the CRDT. It can follow every character because the load never
/// types the same code point twice into one story.
package org.quillhouse.trials.faults.check;
