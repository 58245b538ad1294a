/// The stories in a node's memory. [StoryCache] loads and drops them, and each is a [HostedStory],
/// which joins the packages below this one. Start there: its comment has a diagram.
///
/// Tested in the simulator by `SimulationTest`, `UnreadableStoryTest` and `AudienceSpreadTest`.
package org.quillhouse.sync.node.story;
