/// `quillhouse fuzz`: searches for the valid edits that cost the most time or memory for each byte
/// sent, on the nodes' real core and in both clients' replicas.
///
/// Read [CostSearch] first. `CostSearchTest` is a short search. `UserShareLimitsTest` and
/// `HostileWriterTest` use [InProcessCluster] to check the limits on each user (R17).
package org.quillhouse.trials.cost;
