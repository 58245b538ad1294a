package org.quillhouse.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quillhouse.cli.common.Plurals;
import org.quillhouse.cli.common.Prompt;
import org.quillhouse.cli.confirm.ConfirmCommand;
import org.quillhouse.node.archive.Purges;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.config.ClusterFile;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.ClusterSecret;
import org.quillhouse.node.config.DurableFiles;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.disk.BulkLoader;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.node.signoff.Erasure;
import org.quillhouse.node.signoff.WireInBackup;
import org.quillhouse.node.signoff.customer.PushRevocation;
import org.quillhouse.node.signoff.customer.WireLoss;
import org.quillhouse.node.token.Revocations;
import org.quillhouse.sync.node.env.ReceiptKey;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.codec.MalformedException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/// Writes a backup's stories onto the disks of their homes, in a cluster that has never run. A
/// backup does not depend on the number of shards, so this is also how to change that.
///
/// A node that started on half a restore would report its shards as in sync. So each `node.json` is
/// renamed until every disk is complete, and an interrupted restore can be run again.
@Command(
    name = "restore",
    description = "Puts a backup into a new cluster, after init and before its nodes first start.")
public final class RestoreCommand implements Runnable {
  /// A restore draws a new secret, which would shut the operator out of a cluster that has run.
  private static final String USE_A_FRESH_FOLDER = "; restore into a folder fresh from init";

  @Option(names = "--dir", required = true, paramLabel = "DIR", description = "From init.")
  Path dir;

  @Option(names = "--receipt-keys", paramLabel = "KEYS", description = "From backup (FILE.keys).")
  @Nullable Path keysPath;

  @Option(
      names = "--old-dir",
      paramLabel = "OLD",
      description =
          "An earlier cluster's folder, for its archivings and receipt keys, if it has moved or did not make the backup.")
  List<Path> oldDirs = new ArrayList<>();

  @Option(
      names = "--rehearsal",
      paramLabel = "TRIAL",
      description =
          "The folder of a trial restore, whose archivings and customers are not to be repeated.")
  List<Path> rehearsals = new ArrayList<>();

  @Parameters(paramLabel = "FILE", description = "From backup, or its folder with --follow.")
  Path path;

  @Option(
      names = "--keep-embargoes",
      description =
          "Lets embargoed items go out when they are due. Only for a planned move, in which nothing was signed off after the backup.")
  boolean keepsEmbargoes;

  /// Spares every customer a new token. It is off because a restore is also the cure for stolen
  /// keys, and a revocation since the backup is lost. See journal/decisions/a-ring-of-keys.md.
  @Option(
      names = "--keep-customers-tokens",
      description =
          "Goes on taking the wire tokens of the cluster that made the backup, unless it had revoked them by then.")
  boolean keepsCustomersTokens;

  private final WireInBackup wire = new WireInBackup(Instant.now());
  private final Map<String, BulkLoader> disks = new HashMap<>();
  private final RestoredArchivings archivings = new RestoredArchivings();
  private final Map<String, GossipMap.Entry> purges = new HashMap<>();
  private final CopiedLists lists = new CopiedLists();

  /// For whoever confirms the restore.
  private final List<String> questions = new ArrayList<>();

  private boolean isBesideOldCluster;

  @Override
  public void run() {
    var folder = new ClusterFolder(dir);
    List<ClusterFile.Entry> nodes = folder.clusterFile().nodes();
    List<ReceiptKey> givenKeys = readKeys();
    try (var lock = FileChannel.open(folder.path().resolve("restore.lock"), CREATE, WRITE);
        var backup = new OpenBackup(path)) {
      // A command that fails makes the nodes startable again, so no other may be writing.
      if (lock.tryLock() == null) {
        throw new SetupException("another restore is under way in " + folder.path());
      }
      List<ClusterFile.Entry> startable =
          nodes.stream().filter(it -> Files.exists(Path.of(it.config()))).toList();
      boolean isRestored =
          folder.isRestored() && nodes.stream().noneMatch(it -> Files.exists(hidden(it)));
      if (folder.hasRun() || isRestored) {
        // Its nodes may be needed at any moment, so they stay startable while this finds out more.
        claimAll(folder, nodes, backup);
        throw new SetupException(folder.path() + " has had its restore" + USE_A_FRESH_FOLDER);
      }
      for (ClusterFile.Entry node : startable) {
        DurableFiles.move(Path.of(node.config()), hidden(node));
      }
      BackupReader.Summary found;
      EarlierClusters earlier;
      ClusterSecret secret;
      try {
        claimAll(folder, nodes, backup);
        // Read through once, so that a damaged file leaves the cluster as it was.
        found = backup.read(archivings::add, lists::see);
        // Nodes usually run from copies of their folders, which leaves no sign of life in these.
        if (found.firstClusterId().equals(OptionalLong.of(folder.secret().issuer()))) {
          throw new SetupException(
              "the cluster in "
                  + folder.path()
                  + " made this backup, or one before it"
                  + USE_A_FRESH_FOLDER);
        }
        earlier =
            new EarlierClusters(
                path,
                found,
                oldDirs.stream().map(ClusterFolder::new).toList(),
                rehearsals.stream().map(it -> new ClusterFolder(it).path()).toList(),
                folder,
                System.err::println);
        purges.putAll(Purges.among(found.orders()));
        for (ArchivingRecords records : earlier.archivings()) {
          archivings.addAll(records);
          records.purges().forEach((story, origin) -> purges.putAll(Purges.order(story, origin)));
        }
        earlier.requireNoDoubt(
            archivings::has, new Purges(purges::get)::isPurged, keepsCustomersTokens);
        if (earlier.lacksFolder()) {
          askBefore(
              "Any story archived since the backup will be open to every reader, until you archive it again. Restore without that folder?",
              "give the old cluster's folder as --old-dir");
          questions.add(
              "A restore did not find the old cluster's folder. Have you repeated every `archive` and `purge` made since %s?"
                  .formatted(found.moment().map(it -> it.began().toString()).orElse("its backup")));
        }
        for (Path running : earlier.stillRunning()) {
          isBesideOldCluster = true;
          System.err.printf(
              "The cluster in %s still runs, so this one will take no laptop until you confirm it.%n",
              running);
          askBefore(
              "Neither cluster will get what the other saves, so keep laptops and `deliver` away from one of them. Restore beside it?",
              "stop the old nodes first");
          questions.add(
              "The cluster in %s still ran when this one was restored. Is it stopped, with nothing saved since the backup that laptops lack, or is this a trial that none of its laptops can reach?"
                  .formatted(running));
        }
        // The folder's own may have been used, by nodes that ran from copies. Only a new secret
        // tells laptops of the restore, and voids the tokens that had been revoked.
        boolean wantsNoKeys = keysPath != null && givenKeys.isEmpty();
        secret = ClusterSecret.generate().asRestored(earlier.receiptKeys(givenKeys, wantsNoKeys));
        if (keepsCustomersTokens) {
          if (!found.hasOrders()) {
            throw new SetupException(
                "a backup from before 0.4.0 has no revocations, so it cannot keep any token");
          }
          secret = secret.keepingCustomersOf(earlier.ringOfOrigin());
        }
        wire.repeatCustomers(earlier.laterCustomers(), earlier.revocations());
      } catch (IOException | RuntimeException e) {
        for (ClusterFile.Entry node : startable) {
          DurableFiles.move(hidden(node), Path.of(node.config()));
        }
        throw e;
      }

      List<String> closed =
          archivings.forgetClosedIn(Set.copyOf(Purges.originsIn(purges).values()));
      Set<String> damaged =
          load(backup, found.stories(), configOf(nodes.getFirst()), secret.checksumKey());
      folder.continueCluster(earlier.firstClusterId().orElse(folder.firstClusterId()), secret);
      for (ArchivingRecords records : earlier.archivings()) {
        new ArchivingRecords(BackupOrigin.of(folder)).copyFrom(records);
        System.err.printf(
            "Repeated any later archivings of the cluster in %s. Repeat any that were run from another copy of that folder.%n",
            records.cluster().folder());
      }
      var ownRecords = new ArchivingRecords(BackupOrigin.of(folder));
      for (Map.Entry<String, String> purge : Purges.originsIn(purges).entrySet()) {
        ownRecords.savePurge(purge.getKey(), purge.getValue());
        ownRecords.dropEditsOf(purge.getKey());
      }
      for (String story : closed) {
        ownRecords.dropEditsOf(story);
      }
      earlier.copyLaterCustomersTo(folder);
      earlier.leadTo(folder);
      if (earlier.firstClusterId().isEmpty()) {
        System.err.println(
            "This backup names no cluster, so laptops will keep their newer edits from this cluster. To get them, copy the old desk.id into each folder that has one.");
      }
      var orders = new HashMap<>(archivings.orders());
      orders.putAll(purges);
      // A revoked customer's pushes stay ended, whether or not any token is kept.
      orders.putAll(Revocations.among(found.orders()));
      PushRevocation.ordersFor(earlier.revocations())
          .forEach((key, it) -> orders.merge(key, it, GossipMap::later));
      orders.putAll(wire.orders());
      found.moment().ifPresent(it -> orders.putAll(WireLoss.backedUpAt(it.began())));
      if (!questions.isEmpty()) {
        orders.putAll(WireLoss.leaveToAdmin(String.join("\n", questions)));
      }
      if (isBesideOldCluster) {
        orders.putAll(Revocations.barOnLaptops());
      }
      orders.putAll(WireLoss.unconfirmedIn(found.orders()));
      if (found.moment().filter(BackupMoment::isUneven).isPresent()) {
        orders.putAll(Rebuilds.repairFirst(Instant.now(), nodes.getFirst().name()));
      }
      for (ClusterFile.Entry node : nodes) {
        GossipMap.write(configOf(node).data(), orders);
        ClusterFolder.renewFounding(hidden(node));
        DurableFiles.move(hidden(node), Path.of(node.config()));
      }
      System.out.printf(
          "Restored %s onto %d nodes.%n", Plurals.stories(found.stories()), nodes.size());
      found.moment().ifPresent(RestoreCommand::print);
      System.out.print(wire.report());
      for (String story : archivings.unfinished()) {
        System.out.printf(
            "`quillhouse archive %s` had not ended. Run it again, to open the new story.%n", story);
      }
      System.out.printf("Now start the nodes. %s%n", ConfirmCommand.adviceFor(folder));
      requireNoDamage(damaged, backup);
      requireSuccessors();
    } catch (IOException | MalformedException e) {
      throw new SetupException("cannot restore " + path, e);
    } finally {
      disks.values().forEach(BulkLoader::close);
    }
  }

  private static void requireNoDamage(Set<String> damaged, OpenBackup backup) {
    var faults = new ArrayList<String>();
    if (backup.isCutShortByDamage()) {
      faults.add(
          "lack all that was followed after that moment, because the folder is damaged there. Restore another copy of it, or let laptops return the rest");
    }
    if (!damaged.isEmpty()) {
      faults.add(
          "answer 503 for what is damaged in the backup: %s. `cluster recover` gives that up, so that laptops can return it"
              .formatted(String.join(", ", damaged)));
    }
    if (!faults.isEmpty()) {
      throw new SetupException("the nodes can start, but " + String.join(". They also ", faults));
    }
  }

  /// A purge is repeated in any case, since the words must not come back.
  private void requireSuccessors() {
    List<String> bereft =
        Purges.originsIn(purges).keySet().stream()
            .filter(it -> !archivings.isCarriedOn(it))
            .toList();
    if (!bereft.isEmpty()) {
      throw new SetupException(
          "the nodes can start, but lack the stories that carried on these purged ones: %s. To get them, restore a later backup, or give as --old-dir the folder from which `archive` was run"
              .formatted(String.join(", ", bereft)));
    }
  }

  /// A script has nobody to ask. Its restore goes on, since it voids every token, and `confirm`
  /// asks in either case.
  private static void askBefore(String question, String otherwise) {
    var prompt = new Prompt(System.in, new PrintWriter(System.err, true, UTF_8));
    if (Prompt.isAtTerminal() && !prompt.isYes(question)) {
      throw new SetupException("nothing was restored; " + otherwise);
    }
  }

  private static void print(BackupMoment moment) {
    System.out.printf("They have all that was saved before %s.%n", moment.began());
    if (moment.isUneven()) {
      System.out.printf(
          "Some shards then stopped answering, and the others were followed until %s. So the wire answers 503 until the new nodes have checked every sign-off.%n",
          moment.partly());
    }
  }

  private List<ReceiptKey> readKeys() {
    Path file = keysPath != null ? keysPath : ReceiptKeysFile.beside(path);
    return keysPath == null && Files.notExists(file) ? List.of() : ReceiptKeysFile.read(file);
  }

  private void claimAll(ClusterFolder folder, List<ClusterFile.Entry> nodes, OpenBackup backup)
      throws IOException {
    try {
      nodes.forEach(this::claim);
      if (folder.hasRun()) {
        throw new SetupException(
            "the cluster in " + folder.path() + " has run before" + USE_A_FRESH_FOLDER);
      }
    } catch (SetupException e) {
      // Nobody should set up a new cluster, only to hear then that the file will not do.
      backup.read(_ -> {}, _ -> {});
      throw e;
    }
  }

  private void claim(ClusterFile.Entry node) {
    var disk = new BulkLoader(configOf(node));
    disks.put(node.name(), disk);
    if (disk.hasAny(DiskLayout.signOfLife())) {
      throw new SetupException(node.name() + " has run before" + USE_A_FRESH_FOLDER);
    }
  }

  /// Returns the ids of the damaged stories.
  private Set<String> load(OpenBackup backup, long stories, NodeConfig anyNode, long checksumKey)
      throws IOException {
    var erasure = new Erasure(new Purges(purges::get), new Checksum(checksumKey));
    if (!keepsEmbargoes) {
      wire.holdEmbargoesIn(each -> backup.read(_ -> {}, it -> each.accept(erasure.of(it))));
    }
    for (BulkLoader disk : disks.values()) {
      disk.noteDigestKey(checksumKey);
    }
    var homes = new RestoredDisks(anyNode, disks, checksumKey, archivings::names);
    Consumer<BackupEntry> add =
        entry -> {
          if (!erasure.isGone(entry.story())) {
            homes.add(erasure.of(entry));
          }
        };
    try (var _ =
        new ProgressLines(() ->
            "Wrote %d%% of %s."
                .formatted(
                    Math.min(100, 100 * homes.storiesWritten() / Math.max(1, stories)),
                    Plurals.stories(stories)))) {
      var audits = new PurgedAudits(Purges.originsIn(purges).keySet());
      backup.read(
          _ -> {},
          entry -> {
            if (!audits.takes(entry)) {
              add.accept(wire.amend(lists.complete(archivings.complete(erasure.of(entry)))));
            }
          });
      audits.stories().forEach(add);
      archivings.newStories().map(lists::complete).forEach(add);
      lists.newStories().forEach(add);
      wire.newStories().forEach(add);
      return homes.finish();
    }
  }

  private static NodeConfig configOf(ClusterFile.Entry node) {
    return NodeConfig.read(Files.exists(hidden(node)) ? hidden(node) : Path.of(node.config()));
  }

  private static Path hidden(ClusterFile.Entry node) {
    return Path.of(node.config() + ".until-restored");
  }
}
