/// Erasing an archived story's words for good. `PurgeRoutes` takes the order, `WriteFilter` keeps
/// the words off this node's disk from then on, and `PurgeSweeper` removes those that are there.
package org.quillhouse.node.purge;
