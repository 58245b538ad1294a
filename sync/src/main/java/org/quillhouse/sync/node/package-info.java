/// A node's decisions (R4 to R14). [org.quillhouse.sync.node.Node] is the way in.
package org.quillhouse.sync.node;
