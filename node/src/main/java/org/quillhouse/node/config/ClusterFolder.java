package org.quillhouse.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.Triples;

/// The folder that `init` fills, from which an operator runs a cluster:
///
/// ```
/// cluster.json      where everything is
/// cluster.lock      held by a command while it changes cluster.json
/// cluster.key       the secret, and the ring of keys from which tokens are made
/// desk.id           the first cluster's id, which a restore takes from its backup
/// unfinished        locked by the command that makes the cluster, and then renamed to cluster.json
/// has-run           once a node has answered a command from this folder
/// archivings/       what `archive` has done, for a restore to repeat
/// users             who was given a token
/// ca.pem, ca.key    with TLS: the authority that signs nodes' certificates
/// nodes/NAME/       all that one node needs, to be copied to its machine:
///   node.json, cluster.key, desk.id, data/, and with TLS node.pem, node.key, ca.pem
///   has-run         once a command has seen that node serve a shard
/// ```
public final class ClusterFolder {
  private static final String SECRET = "cluster.key";
  private static final String UNFINISHED = "unfinished";
  private static final String HAS_RUN = "has-run";
  private static final String NODES = "nodes";
  private static final String CA = "ca.pem";
  private static final String CA_KEY = "ca.key";
  private static final ConfigFile.Tls TLS_FILES = new ConfigFile.Tls("node.pem", "node.key", CA);
  private static final int ZOOKEEPER_HOSTS = 3;

  /// What a new cluster in the same folder would overwrite.
  private static final List<String> PARTS =
      List.of(NODES, SECRET, FirstClusterIdFile.NAME, CA, CA_KEY);

  private final Path dir;
  private final Duration certificateLifetime;

  public ClusterFolder(Path dir) {
    this(dir, CertificateAuthority.LIFETIME);
  }

  /// A folder whose new nodes get certificates for `certificateLifetime`.
  public ClusterFolder(Path dir, Duration certificateLifetime) {
    this.certificateLifetime = certificateLifetime;
    this.dir = dir.toAbsolutePath().normalize();
  }

  public Path path() {
    return dir;
  }

  public boolean isFounded() {
    return Files.exists(dir.resolve(ClusterFile.NAME));
  }

  public ClusterFile clusterFile() {
    requireFounded();
    return ClusterFile.read(dir);
  }

  public TokenHolders tokenHolders() {
    return new TokenHolders(dir.resolve("users"));
  }

  /// Whether a node lets users sign in through a provider, which gives tokens that are not on
  /// record.
  public boolean hasProvider() {
    return clusterFile().nodes().stream()
        .anyMatch(node -> Files.exists(Path.of(node.config()).resolveSibling(ConfigFile.PROVIDER)));
  }

  public boolean hasReadableSecret() {
    return isFounded() && Files.isReadable(dir.resolve(SECRET));
  }

  public ClusterSecret secret() {
    if (!Files.exists(dir.resolve(SECRET))) {
      requireFounded();
    }
    return ClusterSecret.read(dir.resolve(SECRET));
  }

  /// Whether [#continueCluster] has been called.
  public boolean isRestored() {
    return secret().isRestored();
  }

  /// Whether the cluster is known to have run. Its nodes usually run from copies of their folders,
  /// which leaves no sign in the ones here.
  public boolean hasRun() {
    return Files.exists(dir.resolve(HAS_RUN));
  }

  public void noteHasRun() {
    mark(dir.resolve(HAS_RUN));
  }

  /// Keeps any later copy of this node's folder from passing for its first start (R11).
  public void noteHasRun(String node) {
    if (Names.isValid(node)) {
      mark(dir.resolve(NODES).resolve(node).resolve(ConfigFile.HAS_RUN));
    }
  }

  private static void mark(Path file) {
    try {
      DurableFiles.createEmpty(file);
    } catch (IOException _) {
      // It is there already, or the folder cannot be written, which must stop no command.
    }
  }

  /// A folder from before there were ids gets its `desk.id`, which a restore may need a copy of.
  public void writeMissingId() {
    if (Files.notExists(dir.resolve(FirstClusterIdFile.NAME))
        && hasReadableSecret()
        && !isRestored()) {
      try {
        FirstClusterIdFile.write(dir, firstClusterId());
      } catch (IOException _) {
        // A folder that cannot be written must stop no command.
      }
    }
  }

  public long firstClusterId() {
    return FirstClusterIdFile.read(dir, secret());
  }

  /// Makes this cluster, whose nodes must not have run, carry on the cluster `firstClusterId`.
  public void continueCluster(long firstClusterId, ClusterSecret secret) throws IOException {
    String secretText = secret.fileText();
    var folders = new ArrayList<>(List.of(dir));
    clusterFile().nodes().forEach(node -> folders.add(Path.of(node.config()).resolveSibling("")));
    for (Path folder : folders) {
      FirstClusterIdFile.write(folder, firstClusterId);
      DurableFiles.writeSecret(folder.resolve(SECRET), secretText);
    }
  }

  /// Replaces the ring here, and in those nodes' folders that are here.
  public void writeRing(KeyRing ring) {
    String text = secret().with(ring).fileText();
    try {
      DurableFiles.writeSecret(dir.resolve(SECRET), text);
      for (ClusterFile.Entry node : clusterFile().nodes()) {
        Path config = Path.of(node.config());
        if (Files.exists(config)) {
          DurableFiles.writeSecret(config.resolveSibling(ConfigFile.read(config).secret()), text);
        }
      }
    } catch (IOException e) {
      throw new SetupException("cannot write the keys in " + dir, e);
    }
  }

  public Path secretFile() {
    return dir.resolve(SECRET);
  }

  /// Begins a node's week for its first start again, since a site may be prepared long before a
  /// restore needs it.
  public static void renewFounding(Path config) throws IOException {
    DurableFiles.write(config, Json.pretty(ConfigFile.read(config).foundedAgainAt(now())));
  }

  private static Instant now() {
    return Instant.now().truncatedTo(ChronoUnit.SECONDS);
  }

  /// Writes a new cluster's files. `cluster.json` comes last, so a folder that has it is complete.
  /// If an earlier attempt was stopped before that, this one starts afresh.
  ///
  /// @param founders whose URLs say whether there is TLS
  /// @param prepareData is given each node's configuration, on several threads at once
  public void found(
      List<Member> founders,
      Shards shards,
      Duration replaceAfter,
      SnapshotRestores restoresSnapshots,
      Consumer<NodeConfig> prepareData) {
    Path unfinished = dir.resolve(UNFINISHED);
    if (isFounded() || hasRun() || (!parts().isEmpty() && !Files.exists(unfinished))) {
      throw holdsACluster();
    }
    try {
      DurableFiles.createFolder(dir);
      try (var lock = FileChannel.open(unfinished, CREATE, WRITE)) {
        if (lock.tryLock() == null) {
          throw new SetupException("another command is making a cluster in " + dir);
        }
        if (isFounded()) {
          // Another command has just finished, so this one may have made the file anew.
          Files.deleteIfExists(unfinished);
          throw holdsACluster();
        }
        abandon(parts());
        ClusterFile file = writeAll(founders, shards, replaceAfter, restoresSnapshots, prepareData);
        // One rename does both, so that no crash leaves a whole cluster marked as unfinished.
        lock.truncate(0);
        Channels.newOutputStream(lock).write(Json.pretty(file).getBytes(UTF_8));
        lock.force(true);
        DurableFiles.move(unfinished, dir.resolve(ClusterFile.NAME));
      }
    } catch (IOException e) {
      throw new SetupException("cannot write to " + dir, e);
    }
  }

  private List<String> parts() {
    return PARTS.stream().filter(name -> Files.exists(dir.resolve(name))).toList();
  }

  /// They are not deleted, in case somebody has started a node from them by hand.
  private void abandon(List<String> parts) throws IOException {
    if (!parts.isEmpty()) {
      Path kept = Files.createTempDirectory(dir, "abandoned-");
      for (String name : parts) {
        DurableFiles.move(dir.resolve(name), kept.resolve(name));
      }
    }
  }

  private SetupException holdsACluster() {
    return new SetupException(dir + " already holds a cluster, or part of one; use a new folder");
  }

  private ClusterFile writeAll(
      List<Member> founders,
      Shards shards,
      Duration replaceAfter,
      SnapshotRestores restoresSnapshots,
      Consumer<NodeConfig> prepareData)
      throws IOException {
    boolean tls = founders.getFirst().url().startsWith("https:");
    String id = UUID.randomUUID().toString();
    Instant now = now();
    DurableFiles.createFolder(dir.resolve(NODES));
    DurableFiles.writeSecret(dir.resolve(SECRET), ClusterSecret.generate().fileText());
    FirstClusterIdFile.write(dir, secret().issuer());
    if (tls) {
      CertificateAuthority.Issued authority = CertificateAuthority.found(id);
      DurableFiles.write(dir.resolve(CA), authority.certificate());
      DurableFiles.writeSecret(dir.resolve(CA_KEY), authority.key());
    }
    Map<String, Integer> triples = Triples.of(founders).byName();
    var racks = new HashSet<String>();
    List<Member> zooKeeperHosts =
        founders.stream()
            .filter(member -> racks.add(member.rack()))
            .limit(ZOOKEEPER_HOSTS)
            .toList();
    List<ClusterFile.Entry> entries =
        founders.parallelStream()
            .map(member -> {
              var file =
                  new ConfigFile(
                      id,
                      member.name(),
                      shards.count(),
                      "data",
                      SECRET,
                      tls ? TLS_FILES : null,
                      replaceAfter.toSeconds(),
                      restoresSnapshots,
                      Map.of(),
                      zooKeeperHosts,
                      founders,
                      triples,
                      founders,
                      now);
              ClusterFile.Entry entry = writeNode(member, file);
              prepareData.accept(NodeConfig.read(Path.of(entry.config())));
              return entry;
            })
            .toList();
    return new ClusterFile(entries, tls ? dir.resolve(CA).toString() : null);
  }

  /// Writes one node's folder, but for the [#tlsFilesToProvide].
  public ClusterFile.Entry writeNode(Member member, ConfigFile file) {
    Path folder = dir.resolve(NODES).resolve(member.name());
    Path config = folder.resolve("node.json");
    boolean isNew = Files.notExists(folder);
    try {
      DurableFiles.createFolder(folder);
      DurableFiles.writeSecret(folder.resolve(file.secret()), secret().fileText());
      FirstClusterIdFile.write(folder, firstClusterId());
      ConfigFile.Tls tls = file.tls();
      if (tls != null) {
        writeTlsFiles(member, folder, tls);
      }
      DurableFiles.write(config, Json.pretty(file));
    } catch (IOException | SetupException e) {
      // Half a folder would hold the secret.
      if (isNew) {
        deleteIfPossible(folder);
      }
      throw e instanceof SetupException known
          ? known
          : new SetupException("cannot write to " + folder, e);
    }
    return new ClusterFile.Entry(
        member.name(),
        member.rack(),
        member.url(),
        config.toString(),
        folder.resolve(file.data()).toString());
  }

  private static void deleteIfPossible(Path folder) {
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.toList().reversed()) {
        Files.delete(file);
      }
    } catch (IOException | UncheckedIOException _) {
      // The caller reports why the folder could not be written.
    }
  }

  /// A file outside the node's folder is the agency's, and another node may be using it.
  private void writeTlsFiles(Member member, Path folder, ConfigFile.Tls tls) throws IOException {
    if (isIn(folder, tls.certificate()) && isIn(folder, tls.key())) {
      Optional<CertificateAuthority> authority =
          CertificateAuthority.read(dir.resolve(CA), dir.resolve(CA_KEY));
      if (authority.isPresent()) {
        CertificateAuthority.Issued issued =
            authority.get().issue(member.name(), NodeAddress.of(member.url()), certificateLifetime);
        DurableFiles.write(folder.resolve(tls.certificate()), issued.certificate());
        DurableFiles.writeSecret(folder.resolve(tls.key()), issued.key());
      }
    }
    if (isIn(folder, tls.ca())) {
      DurableFiles.write(folder.resolve(tls.ca()), Files.readString(dir.resolve(CA)));
    }
  }

  /// The files that a node's configuration names, and that the operator must put in place.
  public static List<Path> tlsFilesToProvide(Path config) {
    ConfigFile.Tls tls = Files.exists(config) ? ConfigFile.read(config).tls() : null;
    if (tls == null) {
      return List.of();
    }
    Path folder = config.resolveSibling("");
    return Stream.of(tls.certificate(), tls.key(), tls.ca())
        .filter(name -> !isIn(folder, name) || Files.notExists(folder.resolve(name)))
        .map(folder::resolve)
        .toList();
  }

  private static boolean isIn(Path folder, String file) {
    return folder.equals(folder.resolve(file).normalize().getParent());
  }

  /// Keeps other processes from changing `cluster.json` while `change` reads and writes it.
  public <T> T exclusively(Supplier<T> change) {
    try (var channel = FileChannel.open(dir.resolve("cluster.lock"), CREATE, WRITE);
        var _ = channel.lock()) {
      return change.get();
    } catch (IOException e) {
      throw new SetupException("cannot write to " + dir, e);
    }
  }

  public void write(ClusterFile file) {
    try {
      DurableFiles.write(dir.resolve(ClusterFile.NAME), Json.pretty(file));
    } catch (IOException e) {
      throw new SetupException("cannot write to " + dir, e);
    }
  }

  private void requireFounded() {
    if (!isFounded()) {
      throw new SetupException(dir + " holds no cluster; `quillhouse init` or `up` makes one");
    }
  }
}
