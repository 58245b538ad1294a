package org.quillhouse.node.config;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.env.Founding;
import org.quillhouse.sync.quota.Limit;

/// All that one node is told before it starts. [ConfigFile] says how it is spelled on disk.
///
/// @param clusterId drawn by `init`; keeps one cluster's nodes, tokens and data from another's
/// @param firstClusterId unlike `clusterId`, it is kept by a restore
/// @param shards chosen at `init`. Never changes.
/// @param founders the nodes given to `init`, from which the first placement follows. Never
///   changes.
/// @param members whom to dial until the disk or the cluster says otherwise; includes `self`
/// @param triples the number of each member's triple, by its name
/// @param zooKeeperHosts the members that run ZooKeeper, one in each of three racks
/// @param data holds all that the node writes, and nothing that it needs in order to start
/// @param tls null if traffic is plaintext
/// @param signIn the file that describes the OpenID Connect provider, if there is one
/// @param replaceAfter how long a node may be dead before its shards are given to others
/// @param restoresSnapshots when this machine's disk may be put back from a snapshot (R16)
/// @param limits overrides of the default limits
public record NodeConfig(
    String clusterId,
    long firstClusterId,
    Member self,
    Shards shards,
    List<Member> founders,
    Founding founding,
    List<Member> members,
    Map<String, Integer> triples,
    List<Member> zooKeeperHosts,
    Path data,
    ClusterSecret secret,
    @Nullable TlsFiles tls,
    Path signIn,
    Duration replaceAfter,
    SnapshotRestores restoresSnapshots,
    Map<Limit, Long> limits) {

  public static NodeConfig read(Path file) {
    return ConfigFile.read(file).resolve(file);
  }

  public NodeAddress address() {
    return NodeAddress.of(self.url());
  }
}
