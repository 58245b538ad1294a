/// A small model of the replication rules in docs/maintain/design.md, of which every state is
/// explored.
///
/// It follows one step of one author in one shard, through saving, reading, restarts, lost disks
/// and one move. [ProtocolModel] has the rules and is the place to start. When a rule changes,
/// change it there too: nothing but review ties the model to the code.
///
/// The simulator runs the real code and samples its behaviours. The model leaves much out and tries
/// all of its own. It leaves out further steps and authors, digests, ZooKeeper and rival
/// placements.
package org.quillhouse.trials.model;
