package org.quillhouse.cli.archive;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.cli.common.ArchivingLists;
import org.quillhouse.cli.common.HistoryReader;
import org.quillhouse.cli.scripts.ScriptLaptop;
import org.quillhouse.node.archive.ArchiveRoutes;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.sync.node.access.AccessPolicy;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;

/// The cluster of an operator's folder, reached over the network. For one thread.
final class RemoteArchiveTarget implements ArchiveTarget {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final int MAX_UNSAVED_WEIGHT = 16 << 10;

  private final ClusterFolder folder;
  private final AdminClient admin;
  private final Set<String> unconfirmed = new LinkedHashSet<>();
  private boolean isEverywhere = true;

  RemoteArchiveTarget(ClusterFolder folder, AdminClient admin) {
    this.folder = folder;
    this.admin = admin;
  }

  /// The nodes that missed an order, and will hear of it when they are back.
  Set<String> unconfirmed() {
    return unconfirmed;
  }

  /// Whether two homes of every shard have confirmed each order to archive.
  boolean isEverywhere() {
    return isEverywhere;
  }

  @Override
  public History read(String story) {
    return new HistoryReader(admin).read(story);
  }

  @Override
  public long freeze(String story) {
    ArchiveRoutes.Frozen frozen =
        admin.order(
            ArchiveRoutes.FREEZE, new ArchiveRoutes.Freeze(story), 0, ArchiveRoutes.Frozen.class);
    unconfirmed.addAll(frozen.unconfirmed());
    return frozen.epochSeconds();
  }

  @Override
  public List<Succession> successionsAround(String story) {
    return new ArchivingLists(admin)
        .around(story)
        .orElseThrow(() -> new SetupException("nodes in two racks do not answer; run it again"));
  }

  @Override
  public Succession order(String story, String successor, String replaces, long notBeforeMillis) {
    var order = new ArchiveRoutes.Order(story, successor, replaces);
    ArchiveRoutes.Outcome outcome =
        admin.order(ArchiveRoutes.PATH, order, notBeforeMillis, ArchiveRoutes.Outcome.class);
    unconfirmed.addAll(outcome.unconfirmed());
    isEverywhere &= outcome.everywhere();
    return outcome.succession();
  }

  @Override
  public void finish(String successor) {
    var finish = new ArchiveRoutes.Finish(successor);
    unconfirmed.addAll(
        admin.order(ArchiveRoutes.FINISH, finish, 0, ArchiveRoutes.Finished.class).unconfirmed());
  }

  @Override
  public void write(String story, List<Edit> edits) throws InterruptedException, IOException {
    try (var laptop = ScriptLaptop.asAdmin(folder, story, AccessPolicy.ARCHIVE_USER, TIMEOUT)) {
      long unsavedWeight = 0;
      for (Edit edit : edits) {
        laptop.story().take(List.of(edit));
        unsavedWeight += edit.weight();
        // A node opens the story anew when its list changes.
        if (unsavedWeight >= MAX_UNSAVED_WEIGHT || AccessRecord.isOne(edit)) {
          laptop.awaitSettled();
          unsavedWeight = 0;
        }
      }
      laptop.awaitSettled();
    }
  }
}
