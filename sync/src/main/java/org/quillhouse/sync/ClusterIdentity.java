package org.quillhouse.sync;

/// What a laptop is told of the cluster that it has reached. Another issuer with the same first
/// cluster is a restore, and may have lost the user's words. An unrelated cluster never had them.
///
/// @param issuer new with each `init`. Tokens have it in `iss`.
/// @param firstClusterId from the first `init`, and kept by backups and `restore`
public record ClusterIdentity(long issuer, long firstClusterId) {
  /// Of a node that names no cluster, such as one of an older build.
  public static final ClusterIdentity NONE = new ClusterIdentity(0, 0);

  public boolean isRestored() {
    return issuer != firstClusterId;
  }

  public boolean isRestoreOf(ClusterIdentity earlier) {
    return firstClusterId == earlier.firstClusterId && issuer != earlier.issuer;
  }
}
