/// Sign-offs and the wire feed, as `docs/integrate/wire.md` describes them. All that an editor or a
/// customer is told follows from one ledger for each story. `item` has the rules of that ledger,
/// and `feed` files requests and lists what is out.
///
/// Start at [SignOffRoutes], and then [Signing]. Only saved text can be signed off (R5, R10).
///
/// The tests are in `trials`. `SigningTest`, `WireAfterLossTest` and `CrossedSignOffsTest` use a
/// `FakeWire`. `SignOffTest`, `SignOffFaultsTest` and `AfterRecoverTest` use real nodes.
package org.quillhouse.node.signoff;
