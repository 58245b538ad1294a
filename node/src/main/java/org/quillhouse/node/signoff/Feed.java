package org.quillhouse.node.signoff;

import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.quillhouse.node.http.Problem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.text.Edit;

/// Publishes sign-offs, and lists them for wire systems so that none is missed.
///
/// A sign-off is written to the [Diary] if it has an embargo, then to the [Spike], and last to its
/// story's [SignOffs]. So whatever a story shows is in the feed. A node may die between the writes;
/// whoever reads the spike then publishes the sign-off again, so whatever the feed shows is in its
/// story.
///
/// None of this reads or writes the draft.
///
/// A clock decides when an embargo ends, and never whether a sign-off is listed. For any thread.
final class Feed {
  /// From the spike, and as many again from the diary.
  static final int PAGE_ITEMS = 50;

  private static final int MANY_SIGN_OFFS = 32;
  private static final int MAX_DECODED = 8;

  /// @param more whether to ask again at once
  /// @param delayed how many sign-offs the cursor is still owed, since they could not be read
  record Page(List<SignOffs.Summary> items, String cursor, boolean more, int delayed) {}

  private record Decoded(List<Edit.SignOff> edits, SignOffs signOffs) {}

  /// Everybody in a live story asks for its sign-offs after each new one, and it may have
  /// thousands.
  private final SequencedMap<String, Decoded> decoded = new LinkedHashMap<>();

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
    archive.enter(SignOffs.storedAs(statement.story()), statement.encode());
    archive.announce(statement.story());
  }

  SignOffs signOffsOf(String story) throws InterruptedException, CoreBusyException {
    List<Edit.SignOff> edits = archive.read(SignOffs.storedAs(story));
    if (edits.size() < MANY_SIGN_OFFS) {
      return new SignOffs(edits);
    }
    synchronized (decoded) {
      Decoded known = decoded.remove(story);
      if (known == null || !known.edits().equals(edits)) {
        known = new Decoded(edits, new SignOffs(edits));
      }
      decoded.putLast(story, known);
      if (decoded.size() > MAX_DECODED) {
        decoded.pollFirstEntry();
      }
      return known.signOffs();
    }
  }

  static Cursor beginning(Instant now) {
    return new Cursor(0, Diary.Place.at(now));
  }

  /// Before all that is filed, or comes out of embargo, from now on, and a few earlier ones.
  Cursor recent(Instant now) throws InterruptedException, CoreBusyException {
    return new Cursor(spike.open(), Diary.Place.at(now));
  }

  Page after(Cursor cursor, Instant now) throws InterruptedException, CoreBusyException {
    Spike.Volume volume = spike.read(cursor.volume());
    checkBelongs(cursor, volume);
    List<Edit.SignOff> unread =
        volume.entries().stream().filter(entry -> !hasRead(cursor, entry)).toList();
    List<Cursor.Entry> filed =
        unread.stream()
            .limit(PAGE_ITEMS)
            .map(edit -> Statement.decode(edit.statement()))
            .map(statement -> new Cursor.Entry(statement.story(), statement.id(), cursor.volume()))
            .toList();

    // If the last node's clock was ahead of this one's, the diary is read again from here.
    var present = Diary.Place.at(now);
    Diary.Place from = cursor.diary().compareTo(present) < 0 ? cursor.diary() : present;
    Diary.Due due = diary.between(from, present, PAGE_ITEMS);
    List<Cursor.Entry> noted =
        due.notes().stream()
            .map(note -> new Cursor.Entry(note.story(), note.due().id(), Cursor.Entry.FROM_DIARY))
            .toList();

    var page = new FeedPage(this, now);
    List.of(cursor.delayed(), filed, noted).forEach(page::prefetch);
    page.add(cursor.delayed());
    int filedRead = page.add(filed);
    int notedRead = page.add(noted);

    var counts = new TreeMap<>(cursor.counts());
    unread.subList(0, filedRead).forEach(edit -> counts.put(edit.author().nonce(), edit.end()));
    Diary.Place reached =
        notedRead == noted.size()
            ? due.reached()
            : notedRead == 0 ? from : due.notes().get(notedRead - 1).due();
    boolean isRead = filedRead == unread.size();
    Cursor next =
        isRead && volume.isFinal()
            ? new Cursor(cursor.volume() + 1, Map.of(), reached, page.delayed())
            : new Cursor(cursor.volume(), counts, reached, page.delayed());
    boolean isStuck = filedRead < filed.size() || notedRead < noted.size();
    return new Page(
        page.items(),
        next.encode(),
        !isStuck && (!isRead || volume.isFinal() || !reached.equals(present)),
        next.delayed().size());
  }

  /// Publishes an entry of the spike that its story lacks. That takes all three writes, since it
  /// may have come too late for its volume.
  void finish(Cursor.Entry entry) throws InterruptedException, CoreBusyException {
    for (Edit.SignOff edit : spike.read(entry.volume()).entries()) {
      Statement statement = Statement.decode(edit.statement());
      if (statement.id().equals(entry.id()) && statement.story().equals(entry.story())) {
        publish(statement);
        return;
      }
    }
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
