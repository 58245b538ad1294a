package org.quillhouse.cli.confirm;

import java.util.Optional;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.node.config.ClusterFolder;

/// One kind of thing that waits for an admin after a restore or a rebuild.
interface Waiting {
  /// What `confirm` would decide, or empty if nothing of this kind waits. It changes nothing, and
  /// throws a `SetupException` if it cannot tell.
  Optional<Proposal> propose(AdminClient admin, ClusterFolder folder);
}
