package org.quillhouse.sync.laptop.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.protocol.Receipt;
import org.quillhouse.text.codec.ByteWriter;

/// A story's write-ahead log on a laptop. It appends [StoryFileEntry]s in order, with group commit.
///
/// The laptop's own edits are written at once, and one fsync serves all that came during the last.
/// Other people's wait for a big append, or for the next own edit, whose fsync so covers all that
/// it refers to (R8). Each append holds the receipts for the edits in it.
final class StoryFile {
  static final String DRAFT = ".draft";

  private static final long NEVER = Long.MAX_VALUE;
  private static final int MAX_WAITING_BYTES = 64 << 10;

  private final Clock clock;
  private final Storage storage;
  private final FolderIndex folderIndex;
  private final String story;
  private final Receipts receipts;
  private final LongConsumer onDurable;

  private FrameFile file;

  /// A compacted file that is being synced. Until it takes over it gets every frame too, and
  /// nothing more is called durable: the rename could reach the disk before those frames do.
  private @Nullable FrameFile successor;

  private final List<Runnable> afterSync = new ArrayList<>(0);
  private ByteWriter waiting = new ByteWriter();
  private long writeAtMillis = NEVER;
  private long wantedEdit;
  private long durableEdit;
  private long undurableSinceMillis = NEVER;
  private boolean syncWanted;
  private boolean syncing;
  private boolean closed;

  /// @param onDurable told up to which edit the file is durable
  StoryFile(
      Clock clock,
      Storage storage,
      FolderIndex folderIndex,
      String story,
      Receipts receipts,
      LongConsumer onDurable) {
    this.clock = clock;
    this.storage = storage;
    this.folderIndex = folderIndex;
    this.story = story;
    this.receipts = receipts;
    this.onDurable = onDurable;
    file = new FrameFile(storage, FolderIndex.fileOf(story));
  }

  /// Bytes that cannot be read are a write that a power cut tore, or damage, and nothing tells the
  /// two apart. If the story may have had unsaved edits, they may be the only copy of words.
  ///
  /// @param onDamage told the name of the file in which such bytes are then kept
  void read(Consumer<List<byte[]>> frames, Consumer<String> onDamage) {
    storage.read(
        file.name(),
        bytes -> {
          if (closed) {
            return;
          }
          List<byte[]> good = file.recover(bytes);
          Optional<byte[]> rest = file.unreadableIn(bytes);
          Runnable goOn =
              () -> {
                if (!closed) {
                  rest.ifPresent(_ -> file.clearUnreadable());
                  frames.accept(good);
                }
              };
          if (rest.isPresent() && folderIndex.isMarkedUnsaved(story)) {
            String kept = FolderIndex.unreadableFileOf(story, rest.get());
            storage.write(kept, 0, rest.get());
            storage.sync(
                kept,
                () -> {
                  onDamage.accept(kept);
                  goOn.run();
                });
          } else {
            goOn.run();
          }
        });
  }

  int sizeBytes() {
    return file.usedBytes() + waiting.size();
  }

  /// When the oldest edit that is not yet durable was made, or a little earlier.
  long undurableSinceMillis() {
    return undurableSinceMillis;
  }

  void add(StoryFileEntry entry, long withinMillis) {
    addTogether(List.of(entry), withinMillis);
  }

  /// A crash keeps all of `entries`, with their receipts, or none.
  void addTogether(List<? extends StoryFileEntry> entries, long withinMillis) {
    if (sizeBytes() == 0) {
      folderIndex.claim();
      StoryFileEntry.write(waiting, StoryFileEntry.Format.CURRENT);
    }
    if (entries.size() > 1) {
      // Growing by halves would copy a crowd's pages three times.
      waiting.resize(waiting.capacity() + entries.stream().mapToInt(StoryFile::bytesOf).sum());
    }
    for (StoryFileEntry entry : entries) {
      StoryFileEntry.write(waiting, entry);
    }
    // A later turn could be held up by a long task on this thread.
    if (withinMillis == 0 || waiting.size() >= MAX_WAITING_BYTES) {
      write();
    } else {
      writeWithin(withinMillis);
    }
  }

  /// Makes durable all that has been added, which includes `edit`.
  void commit(long edit) {
    wantedEdit = edit;
    syncWanted = true;
    undurableSinceMillis = Math.min(undurableSinceMillis, clock.nowMillis());
    writeWithin(0);
  }

  /// The same, and then runs `done`. A sync that is under way may not cover what has been added.
  void commit(long edit, Runnable done) {
    afterSync.add(done);
    commit(edit);
  }

  /// Starts a file that can take this one's place.
  FrameFile draft() {
    discardDraft();
    return new FrameFile(storage, file.name() + DRAFT);
  }

  void discardDraft() {
    storage.delete(file.name() + DRAFT);
  }

  /// Goes over to `draft`, which says all that has been added so far.
  void replaceWith(FrameFile draft, Runnable done) {
    write();
    successor = draft;
    storage.sync(
        draft.name(),
        () -> {
          if (!closed) {
            draft.renameTo(file.name());
            file = draft;
            successor = null;
            write();
            done.run();
          }
        });
  }

  /// Writes what is waiting, and runs `done` once the laptop's own edits are durable.
  void close(Runnable done) {
    closed = true;
    write();
    if (durableEdit < wantedEdit && file.exists()) {
      storage.sync(file.name(), done);
    } else {
      done.run();
    }
  }

  /// With some room for its receipts.
  private static int bytesOf(StoryFileEntry entry) {
    return entry instanceof StoryFileEntry.Page(byte[] batch)
        ? batch.length + batch.length / 16
        : 0;
  }

  private void writeWithin(long delayMillis) {
    long atMillis = clock.nowMillis() + delayMillis;
    if (atMillis < writeAtMillis) {
      writeAtMillis = atMillis;
      clock.schedule(
          delayMillis,
          () -> {
            if (writeAtMillis == atMillis && !closed) {
              write();
            }
          });
    }
  }

  private void write() {
    writeAtMillis = NEVER;
    if (waiting.size() > 0) {
      List<Receipt> unwritten = receipts.takeUnwritten();
      if (!unwritten.isEmpty()) {
        StoryFileEntry.write(waiting, new StoryFileEntry.Receipted(unwritten));
      }
      byte[] frame = waiting.toBytes();
      waiting = new ByteWriter();
      file.append(frame, durableEdit < wantedEdit);
      if (successor != null) {
        successor.append(frame, durableEdit < wantedEdit);
      }
    }
    if (syncWanted && !syncing && successor == null && !closed && file.exists()) {
      sync();
    }
  }

  private void sync() {
    long edit = wantedEdit;
    long beganAtMillis = clock.nowMillis();
    List<Runnable> due = List.copyOf(afterSync);
    afterSync.clear();
    syncWanted = false;
    syncing = true;
    storage.sync(
        file.name(),
        () -> {
          syncing = false;
          durableEdit = edit;
          undurableSinceMillis = syncWanted ? beganAtMillis : NEVER;
          if (!closed) {
            if (syncWanted) {
              write();
            }
            due.forEach(Runnable::run);
            onDurable.accept(edit);
          }
        });
  }
}
