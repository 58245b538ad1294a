package org.quillhouse.node.config;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.env.Founding;
import org.quillhouse.sync.quota.Limit;

/// A node's `node.json`, field for field; [NodeConfig] says what each means, and calls `keepers`
/// `zooKeeperHosts`. Paths are relative to the file, so a node's folder can be copied to its
/// machine as it is.
///
/// @param foundedAt missing from what releases before 0.4.0 wrote
public record ConfigFile(
    String cluster,
    String name,
    int shards,
    String data,
    String secret,
    @Nullable Tls tls,
    long replaceAfterSeconds,
    SnapshotRestores restoresSnapshots,
    Map<String, Long> limits,
    List<Member> keepers,
    List<Member> members,
    Map<String, Integer> triples,
    List<Member> founders,
    @Nullable Instant foundedAt)
    implements Json.OfAnyRelease {
  static final String PROVIDER = "sign-in.json";

  /// An empty file beside `node.json`, by which a node's first start cannot be repeated. It must
  /// outlive the data folder, and a node writes only there, so others make it.
  static final String HAS_RUN = "has-run";

  public record Tls(String certificate, String key, String ca) {}

  public static ConfigFile read(Path file) {
    return Json.read(file, ConfigFile.class);
  }

  ConfigFile foundedAgainAt(Instant time) {
    return new ConfigFile(
        cluster,
        name,
        shards,
        data,
        secret,
        tls,
        replaceAfterSeconds,
        restoresSnapshots,
        limits,
        keepers,
        members,
        triples,
        founders,
        time);
  }

  NodeConfig resolve(Path file) {
    try {
      check();
      Path folder = file.toAbsolutePath().normalize().getParent();
      if (folder == null) {
        throw new IllegalArgumentException("it is not in a folder");
      }
      Member self =
          members.stream()
              .filter(member -> member.name().equals(name))
              .findAny()
              .orElseThrow(() -> new IllegalArgumentException(name + " is not among the members"));
      ClusterSecret clusterSecret = ClusterSecret.read(folder.resolve(secret));
      return new NodeConfig(
          cluster,
          FirstClusterIdFile.read(folder, clusterSecret),
          self,
          new Shards(shards),
          List.copyOf(founders),
          foundedAt == null || Files.exists(folder.resolve(HAS_RUN))
              ? Founding.OVER
              : new Founding(foundedAt),
          List.copyOf(members),
          Map.copyOf(triples),
          List.copyOf(keepers),
          folder.resolve(data),
          clusterSecret,
          tls == null
              ? null
              : new TlsFiles(
                  folder.resolve(tls.certificate()),
                  folder.resolve(tls.key()),
                  folder.resolve(tls.ca())),
          folder.resolve(PROVIDER),
          Duration.ofSeconds(replaceAfterSeconds),
          restoresSnapshots,
          resolveLimits());
    } catch (IllegalArgumentException e) {
      throw new SetupException(file + " is not valid", e);
    }
  }

  private Map<Limit, Long> resolveLimits() {
    require(limits != null, "limits is null");
    var resolved = new EnumMap<Limit, Long>(Limit.class);
    limits.forEach((key, value) -> {
      require(value != null && value > 0, "the limit " + key + " must be positive");
      resolved.put(Limit.withKey(key), value);
    });
    return resolved;
  }

  private void check() {
    require(
        cluster != null && name != null && data != null && secret != null,
        "cluster, name, data or secret is missing");
    require(
        tls == null || (tls.certificate() != null && tls.key() != null && tls.ca() != null),
        "tls needs a certificate, a key and a ca");
    require(restoresSnapshots != null, "restoresSnapshots is null");
    require(replaceAfterSeconds > 0, "replaceAfterSeconds must be positive");
    checkMembers(keepers);
    checkMembers(members);
    checkMembers(founders);
    require(
        triples != null
            && members.stream().map(Member::name).allMatch(triples::containsKey)
            && triples.values().stream()
                .allMatch(it -> it != null && it >= 0 && it < Shards.MAX_COUNT),
        "triples must give each member a number");
    require(
        founders.stream().map(Member::rack).distinct().count() >= Placement.HOMES,
        "the founders must be in at least three racks");
  }

  private void checkMembers(@Nullable List<Member> list) {
    if (list == null) {
      throw new IllegalArgumentException("keepers, members or founders is null");
    }
    var names = new HashSet<String>();
    String scheme = tls == null ? "http://" : "https://";
    for (Member member : list) {
      require(
          member != null && member.name() != null && member.rack() != null && member.url() != null,
          "each node needs a name, a rack and a url");
      require(
          Names.isValid(member.name()) && Names.isValid(member.rack()),
          "the name of a node or a rack is " + Names.RULE);
      require(names.add(member.name()), member.name() + " is listed twice");
      require(member.url().startsWith(scheme), member.url() + " should start with " + scheme);
      NodeAddress.of(member.url());
    }
  }

  private static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
