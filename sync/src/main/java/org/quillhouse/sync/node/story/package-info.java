/// One story in a node's memory: admitting its edits, voting for them and passing them on. Start at
/// [HostedStory].
package org.quillhouse.sync.node.story;
