/// What `init` writes and a node reads before it starts: its configuration, keys and certificates.
package org.quillhouse.node.config;
