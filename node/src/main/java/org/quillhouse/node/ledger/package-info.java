/// Internal stories' statements, and the ledgers that are made of them, for the threads that serve
/// requests. Start at [Ledgers]. The rules of agreement are in `sync.ledger`.
package org.quillhouse.node.ledger;
