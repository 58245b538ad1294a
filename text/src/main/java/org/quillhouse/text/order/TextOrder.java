package org.quillhouse.text.order;

import static org.quillhouse.text.order.PieceTree.LEFT;
import static org.quillhouse.text.order.PieceTree.NOWHERE;
import static org.quillhouse.text.order.PieceTree.RIGHT;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.edit.Anchor;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.edit.Side;
import org.quillhouse.text.history.ArrivalOrderMerge;
import org.quillhouse.text.history.AuthorLog;
import org.quillhouse.text.history.AuthorLogs;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Piece;

/// Own-first Fugue: where each character of a [History] stands in the text.
///
/// Characters form a tree, and the text is its in-order walk. Rule R1 picks the parent of a new
/// character (`anchorAt`). Rule R2 orders siblings: right children by the parent's own author come
/// first, newest first, and all others go by ascending id (`placeRun`).
///
/// That tree is never built. Its walk is kept in a [PieceTree], whose depths give the bounds of any
/// subtree: it ends before the first later character that is no more right edges deep, and starts
/// after the last earlier one that is no more left edges deep. So a run is placed in O(log n),
/// however deep the tree. A long *tie*, which is many children on one side of one parent, gets a
/// sorted set of [Siblings], so it is never scanned twice.
///
/// The order lags behind the history until somebody reads it, and then places whole spans rather
/// than keystrokes. For a listener, who must hear of each keystroke, [PendingRuns] does the same.
/// The result is the same either way (R3).
public final class TextOrder {
  /// A newcomer steps over this many siblings, one by one, before their tie gets a sorted set.
  private static final int LONG_TIE = 8;

  /// A [TreeRanking] of everything is quicker once this many spans wait, if they are an eighth of
  /// all.
  private static final int LONG_BACKLOG = 64;

  private final History history;
  private final AuthorLogs logs;
  private PieceTree tree = PieceTree.empty();

  /// The siblings that go by id, under twice their parent's key plus their side.
  private final Map<Long, Siblings> longTies = new HashMap<>();

  /// For each author, how many steps are in the tree or in an open run.
  private int[] placed = {};

  /// The authors who have more.
  private int[] behind = {};

  private int behindCount;
  private int spansPlaced;
  private final ArrivalOrderMerge backlog;
  private final PendingRuns runs = new PendingRuns();
  private final DeletedRanges deleted = new DeletedRanges();

  public TextOrder(History history) {
    this.history = history;
    logs = history.logs;
    backlog = new ArrivalOrderMerge(logs);
    logs.stream().forEach(log -> fallBehind(log, 0));
    history.onGrowth(this::fallBehind);
  }

  /// The pieces, with everything in the history placed.
  public PieceTree pieces() {
    closeRuns();
    catchUp();
    return tree;
  }

  /// Takes in everything in the history.
  public void catchUp() {
    if (behindCount > 0) {
      closeRuns();
      placeBacklog(null);
    }
  }

  /// Takes in `edit`, which is all that is new in the history, and says what it did to the body.
  public void follow(Edit edit, ChangeListener listener) {
    int author = behind[0];
    if (edit instanceof Edit.Insert insert && insert.continuesRun() && runs.isOpen(author)) {
      behindCount = 0;
      spansPlaced = history.spanCount();
      placed[author] = insert.end();
      listener.changed(runs.extend(author, insert.length()), 0, insert.text());
      return;
    }
    closeRun(author);
    if (edit instanceof Edit.Insert insert && insert.parent() != null) {
      closeRunAt(insert.parent().author(), insert.parent().number());
    } else if (edit instanceof Edit.Delete delete) {
      closeRunAt(delete.target().author(), delete.target().to() - 1);
    }
    placeBacklog(listener);
  }

  /// Readies the tree for `edits`, which are about to be followed. It changes nothing.
  public void prefetch(List<Edit> edits) {
    var keys = new long[edits.size()];
    int count = 0;
    for (Edit edit : edits) {
      Id target =
          switch (edit) {
            case Edit.Insert insert -> insert.continuesRun() ? null : insert.parent();
            case Edit.Delete delete -> new Id(delete.target().author(), delete.target().from());
            case Edit.Field _, Edit.SignOff _, Edit.Annotation _ -> null;
          };
      AuthorLog log = target == null ? null : logs.find(target.author());
      if (target != null && log != null && isInTree(log, target.number())) {
        keys[count++] = log.key(target.number());
      }
    }
    if (count > 0) {
      tree.prefetch(keys, count);
    }
  }

  private boolean isInTree(AuthorLog log, int step) {
    int end = runs.isOpen(log.index) ? log.step(runs.anchor(log.index)) + 1 : placed[log.index];
    return step < end && log.isCharacter(step);
  }

  /// With a `listener`, only one edit may be waiting.
  private void placeBacklog(@Nullable ChangeListener listener) {
    int waiting = history.spanCount() - spansPlaced;
    spansPlaced = history.spanCount();
    boolean startOver = waiting >= Math.max(LONG_BACKLOG, spansPlaced / 8);
    if (startOver) {
      tree = PieceTree.of(logs);
      longTies.clear();
    }
    while (behindCount > 0) {
      AuthorLog log = logs.get(behind[--behindCount]);
      if (!startOver) {
        backlog.include(log, placed[log.index]);
      }
      placed[log.index] = log.count();
    }
    for (; !backlog.isDone(); backlog.advance()) {
      placeSpan(backlog.log(), backlog.span(), backlog.from(), listener);
    }
  }

  /// Rule R1, for a character that `author` types at `position` of `section`.
  public Anchor anchorAt(Author author, Section section, int position) {
    long left =
        position == 0
            ? Piece.root(section)
            : pieces().keyAt(pieces().start(section) + position - 1);
    Id leftId = position == 0 ? null : id(left);
    if (leftId == null || !leftId.author().equals(author)) {
      int place = pieces().find(left);
      if (left != Piece.last(tree.piece(place))) {
        return new Anchor(id(left + 1), Side.LEFT);
      }
      int next = tree.next(place);
      if (next != NOWHERE && tree.depth(next, RIGHT) > rightDepth(place, left)) {
        return new Anchor(id(Piece.first(tree.piece(next))), Side.LEFT);
      }
    }
    return new Anchor(leftId, Side.RIGHT);
  }

  /// How many visible characters there are up to and including `key`.
  public int positionAfter(long key) {
    return positionInTreeAfter(pieces().find(key), key);
  }

  public Section sectionOf(long key) {
    return pieces().section(pieces().find(key));
  }

  private int positionInTreeAfter(int place, long key) {
    long piece = tree.piece(place);
    return tree.positionOf(place)
        + (Piece.isDeleted(piece) ? 0 : (int) (key - Piece.first(piece)) + 1);
  }

  public Id id(long key) {
    AuthorLog log = logs.get(Piece.author(key));
    return new Id(log.author, log.step(key));
  }

  public long key(Id id) {
    return logs.of(id.author()).key(id.number());
  }

  private void fallBehind(AuthorLog log, int countBefore) {
    if (log.index == placed.length) {
      placed = Arrays.copyOf(placed, 2 * log.index + 1);
      behind = Arrays.copyOf(behind, placed.length);
    }
    if (placed[log.index] == countBefore) {
      behind[behindCount++] = log.index;
    }
  }

  private void placeSpan(AuthorLog log, int span, int from, @Nullable ChangeListener listener) {
    int to = log.end(span);
    int owner = log.targetAuthor(span);
    switch (log.kind(span)) {
      case INSERT_RIGHT, INSERT_LEFT -> {
        long first = log.key(from);
        if (from > log.start(span)) {
          placeRun(first, to - from, first - 1, RIGHT);
        } else {
          int step = log.targetStep(span);
          long parent =
              owner == AuthorLog.NOBODY
                  ? Piece.root(Section.numbered(step))
                  : logs.get(owner).key(step);
          int side = log.kind(span) == AuthorLog.Kind.INSERT_LEFT ? LEFT : RIGHT;
          placeRun(first, to - from, parent, side);
        }
        if (listener != null && tree.section(tree.find(first)) == Section.BODY) {
          int at = positionInTreeAfter(tree.find(first), first) - 1;
          runs.shift(at, to - from);
          runs.open(log.key(to - 1), at + to - from);
          listener.changed(runs.inText(at), 0, log.text(from, to));
        }
      }
      case DELETE_FORWARD, DELETE_BACKWARD ->
          delete(logs.get(owner).key(log.lowestDeleted(span, from, to)), to - from, listener);
      case NON_TEXT -> {}
    }
  }

  /// Rule R2, for a run of `count` characters whose `first` is a child of `parent`.
  private void placeRun(long first, int count, long parent, int side) {
    int place = tree.find(parent);
    int rightDepth = rightDepth(place, parent) + (side == RIGHT ? 1 : 0);
    int leftDepth = tree.depth(place, LEFT) + (side == LEFT ? 1 : 0);
    int after;
    if (side == RIGHT && Piece.author(first) == Piece.author(parent)) {
      // An author's steps apply in order, so this is the newest own child.
      after = tree.cutAfter(place, parent);
    } else {
      int end =
          side == RIGHT
              ? tree.lastDeeperThan(place, rightDepth - 1)
              : tree.previous(tree.cutBefore(place, parent));
      after = amongSiblings(first, new Tie(parent, side, rightDepth, leftDepth), end);
    }
    tree.insertAfter(after, first, count, rightDepth, leftDepth);
  }

  /// The children on one side of one parent that go by id. They all have these depths.
  private record Tie(long parent, int side, int rightDepth, int leftDepth) {}

  /// The piece that `newcomer` goes after, given the `end` of its siblings' subtrees.
  private int amongSiblings(long newcomer, Tie tie, int end) {
    int sibling = lastSibling(tie, end);
    if (sibling == NOWHERE) {
      return end;
    }
    Long name = 2 * tie.parent() + tie.side();
    Siblings siblings = longTies.get(name);
    if (siblings == null) {
      int after = end;
      for (int steps = 0; steps < LONG_TIE; steps++) {
        if (sibling == NOWHERE
            || id(Piece.first(tree.piece(sibling))).compareTo(id(newcomer)) < 0) {
          return after;
        }
        after = beforeSubtree(sibling);
        sibling = lastSibling(tie, after);
      }
      siblings = siblingsOf(tie, end);
      longTies.put(name, siblings);
    }
    long successor = siblings.add(newcomer);
    return successor == Siblings.NONE ? end : beforeSubtree(tree.find(successor));
  }

  private Siblings siblingsOf(Tie tie, int end) {
    var siblings = new Siblings(logs);
    for (int at = lastSibling(tie, end); at != NOWHERE; at = lastSibling(tie, beforeSubtree(at))) {
      siblings.add(Piece.first(tree.piece(at)));
    }
    return siblings;
  }

  /// The member of `tie` whose subtree ends with the piece at `end`, if there is one.
  private int lastSibling(Tie tie, int end) {
    if (tie.side() == LEFT && tree.depth(end, LEFT) < tie.leftDepth()) {
      return NOWHERE;
    }
    int place = tree.backTo(end, RIGHT, tie.rightDepth());
    boolean isParentOrOwnChild =
        tie.side() == RIGHT
            && Piece.author(Piece.first(tree.piece(place))) == Piece.author(tie.parent());
    return isParentOrOwnChild ? NOWHERE : place;
  }

  /// The piece just before the subtree of the character that starts the piece at `place`.
  private int beforeSubtree(int place) {
    return tree.backTo(tree.previous(place), LEFT, tree.depth(place, LEFT));
  }

  private int rightDepth(int place, long key) {
    return tree.depth(place, RIGHT) + (int) (key - Piece.first(tree.piece(place)));
  }

  private void delete(long first, int count, @Nullable ChangeListener listener) {
    deleted.add(first, first + count, (from, to) -> deletePieces(from, to, listener));
  }

  private void deletePieces(long from, long to, @Nullable ChangeListener listener) {
    // Neighbouring pieces are reported as one change.
    int at = 0;
    int unreported = 0;
    for (long key = from; key < to; ) {
      int place = tree.find(key);
      long last = Math.min(to - 1, Piece.last(tree.piece(place)));
      if (!Piece.isDeleted(tree.piece(place))) {
        place = tree.cutAfter(tree.cutBefore(place, key), last);
        if (listener != null && tree.section(place) == Section.BODY) {
          int position = tree.positionOf(place);
          if (position != at && unreported > 0) {
            reportDeleted(at, unreported, listener);
            unreported = 0;
          }
          at = position;
          unreported += (int) (last - key) + 1;
        }
        tree.delete(place);
      }
      key = last + 1;
    }
    if (listener != null && unreported > 0) {
      reportDeleted(at, unreported, listener);
    }
  }

  private void reportDeleted(int at, int count, ChangeListener listener) {
    runs.shift(at, -count);
    listener.changed(runs.inText(at), count, "");
  }

  private void closeRuns() {
    while (!runs.isEmpty()) {
      closeRun(runs.anyAuthor());
    }
  }

  /// Closes `author`'s run if `step` is its anchor or is in it.
  private void closeRunAt(Author author, int step) {
    AuthorLog log = logs.of(author);
    if (runs.isOpen(log.index) && step >= log.step(runs.anchor(log.index))) {
      closeRun(log.index);
    }
  }

  private void closeRun(int author) {
    if (runs.isOpen(author)) {
      long anchor = runs.anchor(author);
      int length = runs.close(author);
      if (length > 0) {
        placeRun(anchor + 1, length, anchor, RIGHT);
      }
    }
  }
}
