/// A server's I/O: sockets, disk, membership, HTTP, search and sign-offs. These surround the
/// *core*, the single-threaded state machine in `org.quillhouse.sync.node`, which makes every
/// decision about replication.
///
/// Start at [Server], which builds all the parts. The tests in `trials.e2e` run it as real
/// processes.
package org.quillhouse.node;
