/// What a feature, such as search or the wire, may ask of the core. A feature is handed these
/// interfaces in place of the whole node, so neither depends on how the other is built.
///
/// Stories are reached through [StoryReads], [StatementLog] and [SavedChanges]. [ClusterView] says
/// where they are, and changes nothing. Tests: `SavedChangesTest` and `SimulationTest`.
package org.quillhouse.sync.node.feature;
