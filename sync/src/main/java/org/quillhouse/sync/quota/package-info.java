/// Per-user limits, so that no user, and no stolen token, can use up a node (R7, R17).
///
/// Start at [Quota], which has the one rule for sharing. [Limit] lists what is limited, and
/// [Quotas] holds one node's values. Unlike the rest of `sync`, any thread may call these.
///
/// Tests: `QuotaTest`.
package org.quillhouse.sync.quota;
