package org.quillhouse.node.signoff;

import static java.util.Comparator.comparingInt;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.quillhouse.node.http.Problem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.text.Edit;

/// Publishes sign-offs, and lists them for wire systems so that none is missed.
///
/// A sign-off is written to the [Diary] if it has an embargo, then to the [Spike], and last to its
/// story. So whatever a story shows is in the feed. A node may die between the writes; whoever
/// reads the spike then publishes the sign-off again, so whatever the feed shows is in its story.
///
/// A clock decides when an embargo ends, and never whether a sign-off is listed. For any thread.
final class Feed {
  /// From the spike, and as many again from the diary.
  static final int PAGE_ITEMS = 50;

  /// @param more whether to ask again at once
  record Page(List<SignOffs.Summary> items, String cursor, boolean more) {}

  /// The stories that one page has read, each once.
  private final class Shelf {
    private final Map<String, SignOffs> stories = new HashMap<>();

    Optional<SignOffs.Summary> find(String story, String id)
        throws InterruptedException, CoreBusyException {
      SignOffs signOffs = stories.get(story);
      if (signOffs == null) {
        signOffs = signOffsOf(story);
        stories.put(story, signOffs);
      }
      return signOffs.find(id).map(signOffs::summaryOf);
    }

    SignOffs.Summary findOrFinish(Statement statement)
        throws InterruptedException, CoreBusyException {
      if (find(statement.story(), statement.id()).isEmpty()) {
        // All three writes, since this entry may have come too late for its volume.
        publish(statement);
        stories.remove(statement.story());
      }
      return find(statement.story(), statement.id()).orElseThrow();
    }
  }

  private final Archive archive;
  private final Spike spike;
  private final Diary diary;

  Feed(Archive archive) {
    this.archive = archive;
    this.spike = new Spike(archive);
    this.diary = new Diary(archive);
  }

  void publish(Statement statement) throws InterruptedException, CoreBusyException {
    Optional<Instant> embargo = statement.embargo();
    if (embargo.isPresent()) {
      diary.note(statement, embargo.get());
    }
    spike.file(statement);
    archive.enter(statement.story(), statement.encode());
  }

  SignOffs signOffsOf(String story) throws InterruptedException, CoreBusyException {
    return new SignOffs(archive.read(story));
  }

  static Cursor beginning(Instant now) {
    return new Cursor(0, Map.of(), Diary.Place.at(now));
  }

  /// Before all that is filed, or comes out of embargo, from now on, and a few earlier ones.
  Cursor recent(Instant now) throws InterruptedException, CoreBusyException {
    return new Cursor(spike.open(), Map.of(), Diary.Place.at(now));
  }

  Page after(Cursor cursor, Instant now) throws InterruptedException, CoreBusyException {
    Spike.Volume volume = spike.read(cursor.volume());
    checkBelongs(cursor, volume);
    List<Edit.SignOff> unread =
        volume.entries().stream().filter(entry -> !hasRead(cursor, entry)).toList();
    var shelf = new Shelf();
    var items = new ArrayList<SignOffs.Summary>();
    var counts = new TreeMap<>(cursor.counts());
    for (Edit.SignOff entry : unread.subList(0, Math.min(unread.size(), PAGE_ITEMS))) {
      Statement statement = Statement.decode(entry.statement());
      SignOffs.Summary summary = shelf.findOrFinish(statement);
      if (!statement.isEmbargoedAt(now)) {
        items.add(summary);
      }
      counts.put(entry.author().nonce(), entry.end());
    }

    // If the last node's clock was ahead of this one's, the diary is read again from here.
    var present = Diary.Place.at(now);
    Diary.Place from = cursor.diary().compareTo(present) < 0 ? cursor.diary() : present;
    Diary.Due due = diary.between(from, present, PAGE_ITEMS);
    for (Diary.Note note : due.notes()) {
      // One that is not in its story is still ahead of this cursor on the spike, or never filed.
      shelf.find(note.story(), note.due().id()).ifPresent(items::add);
    }

    boolean isRead = unread.size() <= PAGE_ITEMS;
    Cursor next =
        isRead && volume.isFinal()
            ? new Cursor(cursor.volume() + 1, Map.of(), due.reached())
            : new Cursor(cursor.volume(), counts, due.reached());
    return new Page(
        items.stream()
            .filter(item -> !item.withdrawn())
            .distinct()
            .sorted(
                comparingInt(SignOffs.Summary::revision).thenComparing(SignOffs.Summary::signedAt))
            .toList(),
        next.encode(),
        !isRead || volume.isFinal() || !due.reached().equals(present));
  }

  /// A cursor from another cluster, or from after the backup that this one was restored from, would
  /// pass over sign-offs in silence.
  private void checkBelongs(Cursor cursor, Spike.Volume volume)
      throws InterruptedException, CoreBusyException {
    long claimed = cursor.counts().values().stream().mapToLong(count -> count).sum();
    long found = volume.entries().stream().filter(entry -> hasRead(cursor, entry)).count();
    if (claimed != found || (cursor.volume() > 0 && !spike.isFull(cursor.volume() - 1))) {
      throw new Problem(409, "That cursor is not from this feed. Start again without one.");
    }
  }

  private static boolean hasRead(Cursor cursor, Edit.SignOff entry) {
    return entry.number() < cursor.counts().getOrDefault(entry.author().nonce(), 0);
  }
}
