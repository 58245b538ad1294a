package org.quillhouse.cli.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.cli.common.CustomerNotes;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.ClusterSecret;
import org.quillhouse.node.config.KeyRing;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.signoff.customer.Customer;
import org.quillhouse.node.signoff.customer.PushRevocation;
import org.quillhouse.sync.node.env.ReceiptKey;

/// The clusters that a restored one carries on: the one that made the backup, those that the
/// operator names, and all that a [RestoreTrail] leads to. Their folders have the archivings and
/// the receipt keys that came after the backup. For one thread.
final class EarlierClusters {
  private final Path backup;
  private final Optional<BackupOrigin> origin;
  private final Instant began;
  private final List<ClusterFolder> named;
  private final List<Path> rehearsals;
  private final Consumer<String> warn;
  private final List<ClusterFolder> found = new ArrayList<>();
  private final boolean lacksFolder;
  private OptionalLong firstClusterId;

  EarlierClusters(
      Path backup,
      BackupReader.Summary summary,
      List<ClusterFolder> named,
      List<Path> rehearsals,
      ClusterFolder fresh,
      Consumer<String> warn)
      throws IOException {
    this.backup = backup;
    this.origin = summary.origin();
    began = summary.moment().map(BackupMoment::began).orElse(Instant.MIN);
    this.named = named;
    this.rehearsals = rehearsals;
    this.warn = warn;
    firstClusterId = summary.firstClusterId();
    var waiting = new ArrayDeque<RestoreTrail.Lead>();
    for (ClusterFolder folder : named) {
      if (folder.path().equals(fresh.path()) || !isOfThisDesk(folder)) {
        throw new SetupException(
            folder.path() + " is not the folder of the cluster that " + backup + " is from");
      }
      waiting.add(RestoreTrail.Lead.to(BackupOrigin.of(folder)));
    }
    origin.ifPresent(it -> waiting.add(RestoreTrail.Lead.to(it)));
    Predicate<RestoreTrail.Lead> mayBeReal = it -> !rehearsals.contains(it.folder());
    RestoreTrail.beside(backup).leads().stream().filter(mayBeReal).forEach(waiting::add);
    var leads = new ArrayList<RestoreTrail.Lead>();
    var seen = new HashSet<>(List.of(fresh.path()));
    while (!waiting.isEmpty()) {
      leads.add(waiting.remove());
      var folder = new ClusterFolder(leads.getLast().folder());
      if (seen.add(folder.path()) && isOfThisDesk(folder)) {
        firstClusterId = OptionalLong.of(folder.firstClusterId());
        found.add(folder);
        RestoreTrail.in(folder.path()).leads().stream().filter(mayBeReal).forEach(waiting::add);
      }
    }
    List<String> missing =
        leads.stream()
            .filter(it -> !isFound(it))
            .map(it -> it.folder().toString())
            .distinct()
            .toList();
    lacksFolder = found.isEmpty() || !missing.isEmpty();
    if (lacksFolder) {
      warn.accept(
          "An earlier cluster's folder was not found%s. If it has moved, restore anew with --old-dir. Otherwise repeat any `archive` that had not ended before the backup did."
              .formatted(missing.isEmpty() ? "" : " in " + String.join(", ", missing)));
    }
  }

  /// Whether some archivings may be in a folder that was not found, so that their stories reopen.
  boolean lacksFolder() {
    return lacksFolder;
  }

  /// The folders of those clusters of which a node answers. One that is only cut off cannot be told
  /// from one that is lost.
  List<Path> stillRunning() {
    return found.stream()
        .filter(this::isReal)
        .filter(EarlierClusters::answers)
        .map(ClusterFolder::path)
        .toList();
  }

  private static boolean answers(ClusterFolder folder) {
    try (var admin = new AdminClient(folder)) {
      var views = admin.members().stream().map(it -> admin.view(it.url())).toList();
      return views.stream().anyMatch(it -> it.join().isPresent());
    } catch (SetupException _) {
      // A folder that has moved names files that are gone, which must not stop a restore.
      return false;
    }
  }

  /// Empty only for an old backup that names no cluster, when no folder was found either.
  OptionalLong firstClusterId() {
    return firstClusterId;
  }

  /// The archivings to repeat: those of the cluster that made the backup, and of the named ones.
  /// What is recorded beside the backup always counts, since a folder may be an old copy.
  List<ArchivingRecords> archivings() {
    Stream<ArchivingRecords> beside =
        origin
            .map(it -> new BackupPlaces(it).recordsBeside(backup))
            .filter(it -> Files.exists(it.cluster().folder()))
            .stream();
    return Stream.concat(
            beside, found.stream().filter(this::isReal).map(EarlierClusters::recordsIn))
        .toList();
  }

  /// The records that those clusters have set since the backup, earliest first.
  List<Customer> laterCustomers() throws IOException {
    return CustomerNotes.setSince(began, realFolders());
  }

  /// How those clusters have ended and resumed customers' pushes.
  Map<String, PushRevocation> revocations() throws IOException {
    return CustomerNotes.revocationsIn(realFolders());
  }

  void copyLaterCustomersTo(ClusterFolder restored) throws IOException {
    new CustomerNotes(restored.path()).copyFrom(began, realFolders());
  }

  /// The ring of the cluster that made the backup, whose revocations that has.
  KeyRing ringOfOrigin() {
    return found.stream()
        .map(ClusterFolder::secret)
        .filter(it -> origin.filter(made -> made.issuer() == it.issuer()).isPresent())
        .map(ClusterSecret::ring)
        .findFirst()
        .orElseThrow(() ->
            new SetupException(
                "--keep-customers-tokens needs the folder of the cluster that made the backup; give it as --old-dir"));
  }

  private List<Path> realFolders() {
    return found.stream().filter(this::isReal).map(ClusterFolder::path).toList();
  }

  /// Throws if another cluster has archived more, or set or revoked customers. Only the operator
  /// knows whether that was a rehearsal, and either wrong guess does harm.
  ///
  /// @param isKnown whether the restored cluster will have an archiving anyway
  /// @param isPurged the same for a purge
  /// @param keepsTokens whether customers' tokens stay good, so that anybody's revocation matters
  void requireNoDoubt(
      Predicate<Succession> isKnown, Predicate<String> isPurged, boolean keepsTokens)
      throws IOException {
    for (ClusterFolder folder : found.reversed()) {
      if (isReal(folder) || rehearsals.contains(folder.path())) {
        continue;
      }
      List<String> stories =
          recordsIn(folder).orders().stream()
              .filter(isKnown.negate())
              .map(Succession::story)
              .distinct()
              .toList();
      List<String> customers =
          new CustomerNotes(folder.path()).namesNewerThanIn(began, realFolders());
      var deeds = new ArrayList<String>();
      if (!stories.isEmpty()) {
        deeds.add("archived " + String.join(", ", stories));
      }
      Set<String> purged = new TreeSet<>(recordsIn(folder).purges().keySet());
      purged.removeIf(isPurged);
      if (!purged.isEmpty()) {
        deeds.add("purged " + String.join(", ", purged));
      }
      if (!customers.isEmpty()) {
        deeds.add("run `customer set` for " + String.join(", ", customers));
      }
      List<String> revoked =
          new CustomerNotes(folder.path()).revokedLaterThanIn(began, realFolders(), keepsTokens);
      if (!revoked.isEmpty()) {
        deeds.add("revoked " + String.join(", ", revoked));
      }
      if (!deeds.isEmpty()) {
        throw new SetupException(
            "the restored cluster in %1$s has %2$s. To repeat that, add --old-dir %1$s. If it was only a trial, add --rehearsal %1$s"
                .formatted(folder.path(), String.join(", and ", deeds)));
      }
    }
  }

  /// The keys whose receipts the restored cluster honours. Those `given` count only if one is of a
  /// cluster that is known to be of this desk: whoever has another desk's could forge edits here.
  ///
  /// @param wantsNone whether the operator named an empty file of keys, so that no others are
  ///   sought
  List<ReceiptKey> receiptKeys(List<ReceiptKey> given, boolean wantsNone) {
    var issuers = new HashSet<Long>();
    firstClusterId.ifPresent(issuers::add);
    origin.ifPresent(it -> issuers.add(it.issuer()));
    found.forEach(it -> issuers.add(it.secret().issuer()));
    var keys = new LinkedHashSet<ReceiptKey>();
    if (given.stream().anyMatch(it -> issuers.contains(it.issuer()))) {
      keys.addAll(given);
    } else if (!given.isEmpty()) {
      warn.accept("The receipt keys are another cluster's, and were left out.");
    }
    // No file of keys has that of a cluster which was lost before its first backup.
    (wantsNone ? named : found).forEach(it -> keys.addAll(it.secret().receiptKeys()));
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
        trail.add(BackupOrigin.of(restored));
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

  private boolean isFound(RestoreTrail.Lead lead) {
    return found.stream()
        .anyMatch(it ->
            lead.issuer().isPresent()
                ? it.secret().issuer() == lead.issuer().getAsLong()
                : it.path().equals(lead.folder()));
  }

  private boolean isReal(ClusterFolder folder) {
    long issuer = folder.secret().issuer();
    return origin.filter(it -> it.issuer() == issuer).isPresent()
        || named.stream().anyMatch(it -> it.secret().issuer() == issuer);
  }

  private static ArchivingRecords recordsIn(ClusterFolder folder) {
    return new ArchivingRecords(BackupOrigin.of(folder));
  }
}
