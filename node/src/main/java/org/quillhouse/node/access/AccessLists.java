package org.quillhouse.node.access;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.quillhouse.node.api.TextRenderer;
import org.quillhouse.node.archive.ArchivedStories;
import org.quillhouse.node.disk.RocksDisk;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.ledger.CoreStatementStore;
import org.quillhouse.node.ledger.Ledgers;
import org.quillhouse.node.ledger.StatementStore;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.node.env.LossStamp;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.sync.node.feature.StatementLog;
import org.quillhouse.sync.node.feature.StoryReads;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;

/// Reads and changes stories' access lists, for the threads that serve requests.
///
/// The records are in the story itself. They are also copied to an internal story beside it, for
/// the requests that must work though the draft does not load, such as a kill.
public final class AccessLists {
  private static final Duration RETRY_TIME = Duration.ofSeconds(1);

  private final CoreLoop core;
  private final StoryReads reads;
  private final StatementLog log;
  private final StatementStore statements;
  private final Ledgers ledgers;
  private final RocksDisk disk;
  private final ArchivedStories archived;
  private final Set<AccessRecord> beingCopied = ConcurrentHashMap.newKeySet();
  private final AbandonedLists abandoned =
      new AbandonedLists(
          CompletableFuture.delayedExecutor(
              AbandonedLists.PATIENCE.toMillis(),
              TimeUnit.MILLISECONDS,
              Thread::startVirtualThread),
          this::finish);

  public AccessLists(
      CoreLoop core, StoryReads reads, StatementLog log, RocksDisk disk, ArchivedStories archived) {
    this.archived = archived;
    this.core = core;
    this.reads = reads;
    this.log = log;
    this.disk = disk;
    statements = new CoreStatementStore(core, log);
    ledgers = new Ledgers(statements);
  }

  /// Copies the records that no request made: a successor's, and those that laptops return. It also
  /// watches for a change that its request leaves unfinished.
  public void onSaved(String story, List<Edit> edits) {
    abandoned.onSaved(story);
    if (AccessRecord.isOne(edits.getFirst()) && !story.startsWith(Names.INTERNAL)) {
      AccessRecord record = AccessRecord.in(edits.getFirst());
      if (beingCopied.add(record)) {
        Thread.startVirtualThread(() -> copyInTheEnd(story, record));
      }
    }
  }

  /// With every change that was acknowledged before this call.
  public StoryAccess current(String story) throws InterruptedException, CoreBusyException {
    ReadResult<StoryAccess> result = core.await(answer -> reads.readAccess(story, answer));
    return TextRenderer.contentOf(result)
        .orElseGet(() -> StoryAccess.of(story, List.of(), lastLossOf(story)));
  }

  LossStamp lastLossOf(String story) {
    return reads.lastLossOf(story);
  }

  /// No older than what a read of the story has just given.
  StoryAccess afterRead(String story) throws InterruptedException, CoreBusyException {
    Optional<StoryAccess> inMemory = core.ask(() -> reads.accessInMemory(story));
    return inMemory.isPresent() ? inMemory.get() : current(story);
  }

  /// A line of archived stories shares its sign-offs, so its latest list governs them under every
  /// id.
  public StoryAccess ofLine(String story, ArchivedStories archived)
      throws InterruptedException, CoreBusyException {
    var ids = archived.lineOf(story).iterator();
    StoryAccess access = copied(ids.next());
    while (access.standing().isEmpty() && ids.hasNext()) {
      access = copied(ids.next());
    }
    return access;
  }

  /// Like [#current], without loading the story.
  private StoryAccess copied(String story) throws InterruptedException, CoreBusyException {
    return StoryAccess.of(
        story,
        statements.read(AccessRecord.copiesOf(story)).stream().map(AccessRecord::in).toList(),
        lastLossOf(story));
  }

  /// By the copies on this node's disk, asking no other node.
  StoryAccess onThisDisk(String story) {
    try {
      return on(disk, story, lastLossOf(story));
    } catch (MalformedException _) {
      throw HttpProblem.notNow("This node's copy of the story's list is damaged.");
    }
  }

  /// @throws MalformedException if the copies are damaged
  public static StoryAccess on(RocksDisk disk, String story, LossStamp loss) {
    List<byte[]> batches = disk.readStoryNow(AccessRecord.copiesOf(story), DiskLayout::batches);
    return StoryAccess.of(
        story,
        batches.stream()
            .flatMap(it -> Batch.decode(it, Integer.MAX_VALUE).stream())
            .map(AccessRecord::in)
            .toList(),
        loss);
  }

  /// Has `record` replace what was `seen`, unless another change has come first. It may not be in
  /// force yet when this returns.
  boolean replace(String story, StoryAccess seen, AccessRecord record)
      throws InterruptedException, CoreBusyException {
    String tag = ListWrite.tagOf(seen);
    return ListChanges.make(
            it -> Optional.of(record).filter(_ -> ListWrite.tagOf(it).equals(tag)),
            new ChangesOf(story, record.by(), /* isForOpenStory= */ false))
        .made()
        .isPresent();
  }

  /// Changes the list of a story that is not archived.
  ListChanges.Outcome change(String story, String user, ListChanges.Change change)
      throws InterruptedException, CoreBusyException {
    ListChanges.Outcome outcome =
        ListChanges.make(change, new ChangesOf(story, user, /* isForOpenStory= */ true));
    archived.requireNotArchivedMeanwhile(story);
    return outcome;
  }

  /// Gives a story that has just been archived the last record that was chosen before that. Whoever
  /// chooses a later one hears of the archiving from the ledger's homes, and does not add it (R23).
  public void finishForArchiving(String story) throws InterruptedException, CoreBusyException {
    Optional<AccessRecord> last = lastChosenIfLacking(story);
    // A story that does not load must still be archived. Nobody is told that this was saved.
    if (last.isPresent() && tryToAdd(story, last.get())) {
      copy(story, last.get());
    }
  }

  private void finish(String story) throws InterruptedException, CoreBusyException {
    Optional<AccessRecord> last = lastChosenIfLacking(story);
    if (last.isPresent() && archived.find(story).isEmpty()) {
      add(story, last.get());
    }
  }

  /// It goes by the copies, and so does not load the story.
  private Optional<AccessRecord> lastChosenIfLacking(String story)
      throws InterruptedException, CoreBusyException {
    Optional<AccessRecord> last =
        ledgers
            .finish(AbandonedLists.ledgerOf(story, lastLossOf(story)))
            .last()
            .map(AccessRecord::parse);
    return last.isPresent() && copied(story).lacks(last.get().id()) ? last : Optional.empty();
  }

  private boolean tryToAdd(String story, AccessRecord record)
      throws InterruptedException, CoreBusyException {
    return core.<Boolean>await(answer -> log.add(story, record.asEdit(), answer));
  }

  /// Returns once it is saved. If it throws, it still may be.
  ///
  /// @param record has been chosen, or is in the story or its copy already
  void add(String story, AccessRecord record) throws InterruptedException, CoreBusyException {
    if (!tryToAdd(story, record)) {
      throw HttpProblem.notNow("The list may or may not be saved. Send the same request again.");
    }
    copy(story, record);
  }

  /// Every node makes the same edit, so there is one copy however many do.
  boolean copy(String story, AccessRecord record) throws InterruptedException, CoreBusyException {
    if (!core.<Boolean>await(
        answer ->
            log.add(AccessRecord.copiesOf(story), record.asCopy(StatementLog.USER), answer))) {
      throw HttpProblem.notNow("The list is saved, but not its copy. Send the same request again.");
    }
    return true;
  }

  private void copyInTheEnd(String story, AccessRecord record) {
    try {
      while (!tryToCopy(story, record)) {
        Thread.sleep(RETRY_TIME);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      beingCopied.remove(record);
    }
  }

  private boolean tryToCopy(String story, AccessRecord record) throws InterruptedException {
    try {
      return copy(story, record);
    } catch (HttpProblem | CoreBusyException _) {
      return false;
    }
  }

  private final class ChangesOf implements ListChanges.Store {
    private final String story;
    private final String user;
    private final LossStamp loss;
    private final String ledger;
    private final boolean isForOpenStory;

    ChangesOf(String story, String user, boolean isForOpenStory) {
      this.isForOpenStory = isForOpenStory;
      this.user = user;
      this.story = story;
      loss = lastLossOf(story);
      ledger = AbandonedLists.ledgerOf(story, loss);
    }

    @Override
    public Optional<AccessRecord> lastChosen() throws InterruptedException, CoreBusyException {
      return ledgers.read(ledger).last().map(AccessRecord::parse);
    }

    /// Unlike [#current], it leaves out a record that is only on its way.
    @Override
    public StoryAccess read() throws InterruptedException, CoreBusyException {
      ReadResult<History> read = core.await(it -> reads.readHistoryFor(user, story, it));
      return StoryAccess.in(story, TextRenderer.contentOf(read).orElseGet(History::new), loss);
    }

    @Override
    public boolean choose(Optional<AccessRecord> last, AccessRecord next)
        throws InterruptedException, CoreBusyException {
      return ledgers.appendAfter(ledger, last.map(AccessRecord::statement), next.statement());
    }

    @Override
    public void add(AccessRecord record) throws InterruptedException, CoreBusyException {
      if (isForOpenStory) {
        archived.requireNotArchivedMeanwhile(story);
      }
      AccessLists.this.add(story, record);
    }
  }
}
