package org.quillhouse.cli.archive;

import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import org.quillhouse.cli.backup.ArchivingRecords;
import org.quillhouse.cli.backup.BackupOrigin;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.cli.common.ArchivingLists;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.purge.PurgeRoutes;
import org.quillhouse.text.edit.Edit;

/// Carries the archivings and purges in an operator's folder across a rebuild. The disk that
/// survives may have been away for them, and so still have the words.
public record RecordedArchivings(ClusterFolder folder) {
  /// With the longest ids, these fit a request's 64 KB.
  private static final int ORDERS_A_REQUEST = 64;

  /// Call it before the rebuild, so that no shard ever serves those words.
  public void repeatOrders() {
    try (var admin = new AdminClient(folder)) {
      Set<Succession> known = Set.copyOf(new ArchivingLists(admin).all().orElse(List.of()));
      records().orders().stream()
          .distinct()
          .filter(it -> !known.contains(it))
          .gather(Gatherers.windowFixed(ORDERS_A_REQUEST))
          .forEach(some -> repeat(admin, some, Map.of()));
      records().purges().entrySet().stream()
          .gather(Gatherers.windowFixed(ORDERS_A_REQUEST))
          .map(some -> some.stream().collect(toMap(Map.Entry::getKey, Map.Entry::getValue)))
          .forEach(some -> repeat(admin, List.of(), some));
    } catch (IOException e) {
      throw new SetupException(
          "cannot read the archivings in %s; move a damaged one away to go on without it"
              .formatted(folder.path()),
          e);
    }
  }

  /// Gives a successor that the rebuild has lost its first text again, if that is recorded.
  public boolean tryToRewrite(String successor) throws InterruptedException {
    try (var admin = new AdminClient(folder)) {
      List<Edit> edits = records().editsOf(successor);
      if (!edits.isEmpty()) {
        new RemoteArchiveTarget(folder, admin).write(successor, edits);
      }
      return !edits.isEmpty();
    } catch (IOException e) {
      throw new SetupException("cannot write " + successor + " again", e);
    }
  }

  private static void repeat(
      AdminClient admin, List<Succession> archivings, Map<String, String> purges) {
    admin.askAny(
        "POST", PurgeRoutes.REPEAT, new PurgeRoutes.Recorded(archivings, purges), Map.class);
  }

  private ArchivingRecords records() {
    return new ArchivingRecords(BackupOrigin.of(folder));
  }
}
