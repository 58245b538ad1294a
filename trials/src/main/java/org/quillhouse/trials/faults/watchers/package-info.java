/// Light laptops that watch the hot story in a fault run, since 1,200 replicas of it fill a
/// machine.
///
/// Start at [WatchersCommand]. Test: `LightWatchersTest`.
package org.quillhouse.trials.faults.watchers;
