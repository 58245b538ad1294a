package org.quillhouse.sync.node.copying;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.node.memory.Demand;
import org.quillhouse.sync.node.memory.LoadedStory;
import org.quillhouse.sync.node.memory.MemoryQueue;
import org.quillhouse.sync.node.memory.Shortage;
import org.quillhouse.sync.node.memory.StoryNeeds;
import org.quillhouse.sync.protocol.ReplicationReply.Report;
import org.quillhouse.sync.protocol.Vote;

/// One story's [PeerDownload]s. Only one of them at a time brings a long backlog, and only once the
/// [MemoryQueue] has found room for it. The others are parked meanwhile.
public final class PeerDownloads {
  private final LoadedStory story;
  private final MemoryQueue memoryQueue;
  private final StoryNeeds needs;
  private final Supplier<Demand> demand;
  private final Consumer<Shortage> onKeptOut;
  private final Clock clock;
  private final List<PeerDownload> downloads = new ArrayList<>(3);
  private boolean lacksRoom;

  /// The one home that is sending a long backlog, which need not come three times.
  private @Nullable PeerDownload bulkSource;

  public PeerDownloads(
      LoadedStory story,
      MemoryQueue memoryQueue,
      StoryNeeds needs,
      Supplier<Demand> demand,
      Consumer<Shortage> onKeptOut,
      Clock clock) {
    this.story = story;
    this.memoryQueue = memoryQueue;
    this.needs = needs;
    this.demand = demand;
    this.onKeptOut = onKeptOut;
    this.clock = clock;
  }

  public PeerDownload add(PeerDownload.Link link) {
    var download = new PeerDownload(story, this, link, clock);
    downloads.add(download);
    return download;
  }

  public void remove(PeerDownload download) {
    downloads.remove(download);
  }

  public void removeAll() {
    downloads.clear();
    bulkSource = null;
  }

  /// Lets a parked download take over from one that has stalled.
  public void tick() {
    if (bulkSource != null
        && bulkSource.hasStalled()
        && downloads.stream().anyMatch(PeerDownload::isParked)) {
      PeerDownload stalled = bulkSource;
      releaseBulk(stalled);
      stalled.park();
    }
  }

  /// Without the story, only a report can show that its laptops here have fallen behind.
  public void onReport(Report report) {
    if (lacksRoom || (!story.isHome() && needs.remembers(story.id()))) {
      // A home that is leaving memory may never learn that its unsaved steps were saved.
      long steps = report.saved().stream().mapToLong(Map.Entry::getValue).sum();
      for (Vote vote : report.unsaved()) {
        steps += Math.max(0, vote.count() - report.saved().count(vote.author()));
      }
      needs.remember(story.id(), steps);
    }
  }

  public boolean lacksRoom() {
    return lacksRoom;
  }

  public boolean hasBulkSource() {
    return bulkSource != null;
  }

  /// Whether `download` may send a long backlog. If not, it is opened again when the source has
  /// finished.
  boolean claimBulk(PeerDownload download) {
    if (bulkSource == null) {
      bulkSource = download;
    }
    story.requestTicks();
    return bulkSource == download;
  }

  /// Whether there is memory for a backlog. If not, the subscriptions stay parked until there is.
  boolean claimRoom(long weight) {
    if (!lacksRoom && !story.reservation().tryExpect(weight)) {
      lacksRoom = true;
      memoryQueue.await(
          new MemoryQueue.Entry(
              story.id(),
              story.isHome(),
              story.reservation(),
              () -> !story.isDropped(),
              demand,
              onKeptOut,
              () -> {
                lacksRoom = false;
                story.residency().onRoomGranted();
              }));
    }
    return !lacksRoom;
  }

  void releaseBulk(PeerDownload download) {
    if (bulkSource == download) {
      bulkSource = null;
      downloads.forEach(PeerDownload::resumeIfParked);
    }
  }
}
