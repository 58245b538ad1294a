/// The messages of the protocol and their bytes, as `docs/protocol.md` specifies them.
package org.quillhouse.sync.protocol;
