/// The replication protocol, as single-threaded state machines.
package org.quillhouse.sync;
