/// Takes back from a laptop the saved edits that a restored cluster has lost, whoever wrote them
/// (R8). Start with [EditReturn].
@NullMarked
package org.quillhouse.sync.node.returns;

import org.jspecify.annotations.NullMarked;
