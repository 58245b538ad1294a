/// The edges of a server: sockets, disk, membership, HTTP and sign-in.
package org.quillhouse.node;
