package org.quillhouse.sync.node.copying;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.node.memory.LoadedStory;
import org.quillhouse.sync.node.replica.SnapshotPages;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.Vote;
import org.quillhouse.text.codec.AuthorTable;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// The stream of a story's saved edits from one other node: first the chunks that this node lacks,
/// and then each edit as it is saved.
public final class PeerDownload {
  private static final int STALLED_MILLIS = 400;

  /// A source that is still heard is only busy. The others are likely to be as busy, and changing
  /// to one would give them all more to do.
  private static final int BUSY_MILLIS = 2_000;

  /// A batch that takes no more than this is people typing, who will not fill the memory.
  private static final int TYPING_BYTES = 32 << 10;

  /// The subscription that carries the stream.
  public interface Link {
    void askForMore();

    boolean isHeard();

    /// Subscribes afresh, from the version that the story has now.
    void reopen();
  }

  /// ```text
  /// CLOSED ─> CATCHING_UP ─> LIVE        Any state goes back to CLOSED
  ///                └─> PARKED <─┘        when the subscription ends.
  /// ```
  private enum State {
    CLOSED,
    CATCHING_UP,
    LIVE,
    /// The rest of the stream is ignored, because another node is sending the backlog, or memory or
    /// the disk cannot take it. The subscription's votes and reports still count.
    PARKED
  }

  private final LoadedStory story;
  private final PeerDownloads downloads;
  private final Link link;
  private final Clock clock;

  /// The source's pages that can be the next ones here, once the transaction in them is whole.
  private final Queue<SnapshotPages.Page> pagesAhead = new ArrayDeque<>(0);

  private State state = State.CLOSED;
  private AuthorTable authors = new AuthorTable();
  private long lastChunkMillis;

  PeerDownload(LoadedStory story, PeerDownloads downloads, Link link, Clock clock) {
    this.story = story;
    this.downloads = downloads;
    this.link = link;
    this.clock = clock;
  }

  public void onSubscribed() {
    state = State.CATCHING_UP;
  }

  public void onUnsubscribed() {
    state = State.CLOSED;
    pagesAhead.clear();
    downloads.releaseBulk(this);
  }

  public void onChunk(Reply.Chunk chunk) {
    if (isParked()
        || story.isDiskBehind()
        || awaitsLoans(chunk.batch())
        || (chunk.remainingWeight() > 0 && !mayDownload(chunk.remainingWeight()))) {
      park();
      return;
    }
    lastChunkMillis = clock.nowMillis();
    link.askForMore();
    if (chunk.page()
        && !story.isHome()
        && pagesAhead.isEmpty()
        && story.pages().load(chunk.batch(), chunk.tags())) {
      story.settle();
      return;
    }
    List<Edit> edits = Batch.decode(chunk.batch(), Protocol.MAX_BATCH_WEIGHT);
    // A subscription that takes up a transaction in the middle has not seen its first pages.
    boolean isNextPage = story.pages().endsAtPage() && story.replica().arrivingBytes() == 0;
    if (chunk.page() && (!pagesAhead.isEmpty() || isNextPage)) {
      SnapshotPages.Page page = SnapshotPages.Page.of(chunk.batch(), edits);
      if (!isSaved(page)) {
        pagesAhead.add(page);
      }
    }
    boolean applied = story.addSaved(edits);
    while (applied && !pagesAhead.isEmpty() && isSaved(pagesAhead.element())) {
      story.offerPage(pagesAhead.remove());
    }
    afterStream(applied);
  }

  public void onLive(List<Author> table) {
    if (state == State.CATCHING_UP) {
      state = State.LIVE;
    }
    authors = new AuthorTable(table);
    pagesAhead.clear();
    downloads.releaseBulk(this);
  }

  public void onEdits(byte[] batch) {
    if (takesLiveEdits(batch)) {
      // Each home streams every edit, so most are saved here already.
      List<Edit> news =
          Batch.decodeNews(batch, authors, Protocol.MAX_BATCH_WEIGHT, story.replica()::countSaved);
      if (!news.isEmpty()) {
        afterStream(story.addSaved(news));
      }
    }
  }

  public void onPage(Vote end, byte[] batch) {
    if (takesLiveEdits(batch)) {
      afterStream(
          story.isHome()
              ? story.replica().addSavedPage(end, batch)
              : story.replica().loadSavedPage(end, batch));
    }
  }

  private boolean awaitsLoans(byte[] batch) {
    return story.reservation().budget().awaitsLoans() && Batch.bytesToBuild(batch) > TYPING_BYTES;
  }

  private boolean takesLiveEdits(byte[] batch) {
    if (story.isDiskBehind()
        || awaitsLoans(batch)
        || !story.reservation().hasRoomForArriving(story.replica())) {
      park();
    }
    return !isParked();
  }

  public boolean isParked() {
    return state == State.PARKED;
  }

  public void tick() {
    if (isParked() && downloads.claimBulk(this)) {
      resumeIfParked();
    }
  }

  /// The subscription is about to be replaced, and the new one gets its own time to start.
  public void onReopening() {
    lastChunkMillis = clock.nowMillis();
  }

  void park() {
    state = State.PARKED;
    story.requestTicks();
  }

  void resumeIfParked() {
    if (isParked()
        && !downloads.lacksRoom()
        && !story.isDiskBehind()
        && !story.reservation().budget().awaitsLoans()) {
      link.reopen();
    }
  }

  boolean hasStalled() {
    return clock.nowMillis() - lastChunkMillis > (link.isHeard() ? BUSY_MILLIS : STALLED_MILLIS);
  }

  private boolean isSaved(SnapshotPages.Page page) {
    return page.reach().stream().allMatch(story.replica()::hasSaved);
  }

  private boolean mayDownload(long weight) {
    return downloads.claimBulk(this) && downloads.claimRoom(weight);
  }

  private void afterStream(boolean applied) {
    story.settle();
    if (!applied) {
      throw new MalformedException("saved edits of " + story.id() + " that do not apply");
    }
  }
}
