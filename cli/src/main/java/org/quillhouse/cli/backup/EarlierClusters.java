package org.quillhouse.cli.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.sync.node.env.ReceiptKey;

/// The clusters that a restored one carries on: the one that made the backup, the one that the
/// operator names, and all that a [RestoreTrail] leads to. Their folders have the archivings and
/// the receipt keys that came after the backup. For one thread.
final class EarlierClusters {
  private final Path backup;
  private final Optional<BackupOrigin> origin;
  private final Optional<ClusterFolder> named;
  private final Consumer<String> warn;
  private final List<ClusterFolder> found = new ArrayList<>();
  private OptionalLong firstClusterId;

  EarlierClusters(
      Path backup,
      BackupReader.Summary summary,
      Optional<ClusterFolder> named,
      ClusterFolder fresh,
      Consumer<String> warn)
      throws IOException {
    this.backup = backup;
    this.origin = summary.origin();
    this.named = named;
    this.warn = warn;
    firstClusterId = summary.firstClusterId();
    var waiting = new ArrayDeque<Path>();
    if (named.isPresent()) {
      if (named.get().path().equals(fresh.path()) || !isOfThisDesk(named.get())) {
        throw new SetupException(
            named.get().path() + " is not the folder of the cluster that " + backup + " is from");
      }
      waiting.add(named.get().path());
    }
    origin.ifPresent(it -> waiting.add(it.folder()));
    waiting.addAll(RestoreTrail.beside(backup).folders());
    var seen = new HashSet<>(List.of(fresh.path()));
    var missing = new ArrayList<String>();
    while (!waiting.isEmpty()) {
      var folder = new ClusterFolder(waiting.remove());
      if (!seen.add(folder.path())) {
        continue;
      }
      if (isOfThisDesk(folder)) {
        firstClusterId = OptionalLong.of(folder.firstClusterId());
        found.add(folder);
        waiting.addAll(RestoreTrail.in(folder.path()).folders());
      } else {
        missing.add(folder.path().toString());
      }
    }
    if (found.isEmpty() || !missing.isEmpty()) {
      warn.accept(
          "An earlier cluster's folder was not found%s. If it has moved, restore anew with --old-dir. Otherwise repeat any `archive` that had not ended before the backup did."
              .formatted(missing.isEmpty() ? "" : " in " + String.join(", ", missing)));
    }
  }

  /// Empty only for an old backup that names no cluster, when no folder was found either.
  OptionalLong firstClusterId() {
    return firstClusterId;
  }

  List<ArchivingRecords> archivings() {
    return found.stream().map(it -> new ArchivingRecords(BackupOrigin.of(it))).toList();
  }

  /// The keys whose receipts the restored cluster honours. Those `given` count only if one is of a
  /// cluster that is known to be of this desk: whoever has another desk's could forge edits here.
  List<ReceiptKey> receiptKeys(List<ReceiptKey> given) {
    var issuers = new HashSet<Long>();
    firstClusterId.ifPresent(issuers::add);
    origin.ifPresent(it -> issuers.add(it.issuer()));
    found.forEach(it -> issuers.add(it.secret().issuer()));
    var keys = new LinkedHashSet<ReceiptKey>();
    if (given.stream().anyMatch(it -> issuers.contains(it.issuer()))) {
      keys.addAll(given);
      // No file of keys has that of a cluster which was lost before its first backup.
      found.forEach(it -> keys.addAll(it.secret().receiptKeys()));
    } else if (!given.isEmpty()) {
      warn.accept("The receipt keys are another cluster's, and were left out.");
    }
    named.ifPresent(it -> keys.addAll(it.secret().receiptKeys()));
    if (keys.stream()
        .noneMatch(key -> origin.map(it -> it.issuer() == key.issuer()).orElse(true))) {
      warn.accept(
          "There are no receipt keys for this backup, so laptops can return only their own user's edits.");
    }
    return List.copyOf(keys);
  }

  /// Leaves word of the restored cluster wherever a later restore will look.
  void leadTo(ClusterFolder restored) {
    var trails = new ArrayList<>(List.of(RestoreTrail.beside(backup)));
    found.forEach(it -> trails.add(RestoreTrail.in(it.path())));
    for (RestoreTrail trail : trails) {
      try {
        trail.add(restored.path());
      } catch (IOException _) {
        // Backups are often on media that cannot be written, which must not stop a restore.
        warn.accept(
            "Cannot write %s, so give any later restore of this backup --old-dir %s."
                .formatted(trail.file(), restored.path()));
      }
    }
  }

  private boolean isOfThisDesk(ClusterFolder folder) {
    return folder.hasReadableSecret()
        && folder.firstClusterId() == firstClusterId.orElse(folder.firstClusterId());
  }
}
