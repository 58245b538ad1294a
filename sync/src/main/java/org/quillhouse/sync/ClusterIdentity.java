package org.quillhouse.sync;

/// What a laptop is told of the cluster that it has reached. Another issuer with the same desk is a
/// restore, and may have lost the user's words. Another desk never had them.
///
/// @param issuer new with each `init`. Tokens have it in `iss`.
/// @param deskId from the first `init`, and kept by backups and `restore`
public record ClusterIdentity(long issuer, long deskId) {
  /// Of a node that names no cluster, such as one of an older build.
  public static final ClusterIdentity NONE = new ClusterIdentity(0, 0);

  public boolean isRestoreOf(ClusterIdentity earlier) {
    return deskId == earlier.deskId && issuer != earlier.issuer;
  }
}
