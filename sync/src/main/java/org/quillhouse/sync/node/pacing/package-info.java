/// When messages are sent, and to whom first. Nothing here may decide what counts as saved or as
/// current. Start at [FanOut].
package org.quillhouse.sync.node.pacing;
