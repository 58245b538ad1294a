/// Replacing a running cluster's keys. `KeysCommand` has the three steps, and `NodesKeys` what the
/// nodes say of theirs.
package org.quillhouse.cli.keys;
