package org.quillhouse.text;

import static org.quillhouse.text.VisiblePieces.BYTES_PER_PIECE;
import static org.quillhouse.text.VisiblePieces.NO_KEY;
import static org.quillhouse.text.edit.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.edit.Side;
import org.quillhouse.text.history.AuthorLog;
import org.quillhouse.text.history.AuthorLogs;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Piece;
import org.quillhouse.text.history.TextBuilder;
import org.quillhouse.text.history.Version;
import org.quillhouse.text.order.Tombstones;
import org.quillhouse.text.order.TreeWalk;

/// One version of a history that no longer changes, such as a [History#frozen] one, from which a
/// script's edits can be worked out. Unlike a [Replica], it keeps the order of only the visible
/// text, so what has been deleted costs it one [TreeWalk] and nothing afterwards. It walks when it
/// is first asked about a section, unless a [KeptOrder] can tell. For one thread.
public final class FrozenStory {
  private final History history;
  private final Version version;
  private final AuthorLogs logs;
  private final LongConsumer loan;
  private @Nullable Tombstones tombstones;
  private @Nullable VisiblePieces walked;

  /// @param version one that a replica can have had: see [TextSnapshot#at]
  /// @param loan is told how many bytes are needed in all, and throws if there is no such room
  public FrozenStory(History history, Version version, LongConsumer loan) {
    this.history = history;
    this.version = version;
    this.loan = loan;
    logs = history.logs.frozenAt(log -> version.count(log.author));
  }

  /// All of it, also what came after this version.
  public History history() {
    return history;
  }

  public Version version() {
    return version;
  }

  /// The authors' last steps that no stamp names. An edit that names them builds on the whole
  /// version. O(authors), or O(spans) for an earlier version.
  public List<Id> heads() {
    return history.causalIndex.headsOf(logs);
  }

  /// Whether none of these characters is deleted.
  public boolean shows(IdRange characters) {
    AuthorLog log = history.logs.of(characters.author());
    int from = Piece.slot(log.key(characters.from()));
    return tombstones().areVisible(log.index, from, from + characters.length());
  }

  public int length(Section section) {
    VisiblePieces visible = piecesOf(section);
    return visible.ends[visible.last];
  }

  /// The length that [#text] would have, found without making it.
  public long utf16Length(Section section) {
    VisiblePieces visible = piecesOf(section);
    long units = 0;
    for (int index = 1; index <= visible.last; index++) {
      long piece = visible.pieces[index];
      int slot = Piece.slot(Piece.first(piece));
      units += logOf(Piece.first(piece)).characters.utf16Length(slot, slot + Piece.length(piece));
    }
    return units;
  }

  public String text(Section section) {
    var text = new TextBuilder(length(section));
    VisiblePieces visible = piecesOf(section);
    for (int index = 1; index <= visible.last; index++) {
      long piece = visible.pieces[index];
      int slot = Piece.slot(Piece.first(piece));
      text.append(logOf(Piece.first(piece)).characters, slot, slot + Piece.length(piece));
    }
    return text.toString();
  }

  /// The identities of the characters from `from` up to `to`, in the order of the text.
  public List<IdRange> idsBetween(Section section, int from, int to) {
    checkArgument(0 <= from && from <= to && to <= length(section), "outside the text");
    VisiblePieces visible = piecesOf(section);
    var ranges = new ArrayList<IdRange>();
    for (int at = from, index = visible.indexEndingAt(from + 1); at < to; index++) {
      Id first = idOf(visible.keyAt(index, at));
      int count = Math.min(to, visible.ends[index]) - at;
      boolean adjoins =
          !ranges.isEmpty()
              && ranges.getLast().to() == first.number()
              && ranges.getLast().author().equals(first.author());
      int start = adjoins ? ranges.removeLast().from() : first.number();
      ranges.add(new IdRange(first.author(), start, first.number() + count));
      at += count;
    }
    return ranges;
  }

  /// The edit that would type `text` at `at` (R1), for an author who has no characters here. The
  /// same place serves any other author, since it has no sibling in this version.
  public Edit.Insert draftInsert(Id first, Section section, int at, String text) {
    checkArgument(0 <= at && at <= length(section), "outside the text");
    VisiblePieces visible = piecesOf(section);
    int index = visible.indexEndingAt(at);
    long below = at < visible.ends[index] ? visible.keyAt(index, at) : visible.firstBelow[index];
    Side side = below == NO_KEY ? Side.RIGHT : Side.LEFT;
    Id parent =
        below != NO_KEY ? idOf(below) : at == 0 ? null : idOf(Piece.last(visible.pieces[index]));
    Section root = parent == null ? section : null;
    return new Edit.Insert(first.author(), first.number(), null, parent, root, side, text);
  }

  private VisiblePieces piecesOf(Section section) {
    if (walked == null || walked.section != section) {
      walked = null;
      VisiblePieces kept = KeptOrder.find(history, version, section);
      walked = kept != null ? kept : walk(section);
    }
    return walked;
  }

  private VisiblePieces walk(Section section) {
    long walkBytes = TextSnapshot.of(history).bytesToWalk();
    // A span makes a piece and cuts another, or cuts two. So does the end of each block of slots.
    long mostPieces = 2L * history.spanCount() + (history.slotCount() >> Piece.BLOCK_BITS);
    int capacity = 1 + (int) Math.min(tombstones().visibleCount(), mostPieces);
    loan.accept(walkBytes + (long) BYTES_PER_PIECE * capacity);
    var visible = new VisiblePieces(section, capacity);
    TreeWalk.visit(logs, tombstones(), visible);
    KeptOrder.keep(history, version, visible);
    return visible;
  }

  private Tombstones tombstones() {
    if (tombstones == null) {
      loan.accept(TextSnapshot.of(history).bytesToWalk());
      tombstones = new Tombstones(logs);
    }
    return tombstones;
  }

  private AuthorLog logOf(long key) {
    return logs.get(Piece.author(key));
  }

  private Id idOf(long key) {
    AuthorLog log = logOf(key);
    return new Id(log.author, log.step(key));
  }
}
