package org.quillhouse.sync.laptop;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.quillhouse.sync.Clock;
import org.quillhouse.text.Admission;
import org.quillhouse.text.Author;
import org.quillhouse.text.Edit;
import org.quillhouse.text.Id;
import org.quillhouse.text.MalformedException;

/// Other people's backlogs that have come on a live [Link], and that a watched copy has yet to
/// apply. Keystrokes overtake them.
///
/// A long streak by one author waits in that author's queue, and is applied a slice at a time. Any
/// other edit is applied at once, after as much of the queues as it refers to (R3). So a key waits
/// for at most part of one backlog, and seldom for that. A copy that nobody watches applies edits
/// in the order of their coming, and so always has all that its node had saved at some moment.
///
/// All this may be thrown away with the link, since the next one asks for what was not applied.
final class Arrears {
  private static final int STREAK_EDITS = 16;
  private static final int SLICE_EDITS = 128;

  /// Beyond these the laptop is not keeping up, and its socket must wait.
  private static final int MAX_WEIGHT = 4 << 20;

  private static final int MAX_AUTHORS = 256;

  private final Clock clock;
  private final Session session;
  private final Copy copy;

  /// None is empty. The next to have a turn is first.
  private final SequencedMap<Author, ArrayDeque<Edit>> queues = new LinkedHashMap<>();

  private int weight;
  private boolean scheduled;

  Arrears(Clock clock, Session session, Copy copy) {
    this.clock = clock;
    this.session = session;
    this.copy = copy;
  }

  boolean isEmpty() {
    return weight == 0;
  }

  /// Takes the next edits of the stream.
  void take(List<Edit> edits) {
    if (isEmpty() && (edits.size() < STREAK_EDITS || !copy.isWatched())) {
      copy.apply(edits);
      return;
    }
    for (int from = 0, to; from < edits.size(); from = to) {
      Author author = edits.get(from).author();
      to = from + 1;
      while (to < edits.size() && edits.get(to).author().equals(author)) {
        to++;
      }
      takeStreak(author, edits.subList(from, to));
    }
    while (weight > MAX_WEIGHT) {
      applySlice();
    }
    goOnSoon();
  }

  void abandon() {
    queues.clear();
    weight = 0;
  }

  private void takeStreak(Author author, List<Edit> streak) {
    boolean isBacklog = streak.size() >= STREAK_EDITS && queues.size() < MAX_AUTHORS;
    if (isBacklog || queues.containsKey(author)) {
      queues.computeIfAbsent(author, _ -> new ArrayDeque<>()).addAll(streak);
      streak.forEach(edit -> weight += edit.weight());
    } else {
      streak.forEach(edit -> apply(edit, 0));
    }
  }

  /// Not at once, so that the thread reads its sockets between slices.
  private void goOnSoon() {
    if (!scheduled && !isEmpty()) {
      scheduled = true;
      clock.schedule(1, () -> session.guard(this::goOn));
    }
  }

  private void goOn() {
    scheduled = false;
    if (!isEmpty()) {
      applySlice();
      goOnSoon();
    }
  }

  private void applySlice() {
    Author author = queues.firstEntry().getKey();
    ArrayDeque<Edit> queue = queues.pollFirstEntry().getValue();
    queues.putLast(author, queue);
    List<Edit> slice = queue.stream().limit(SLICE_EDITS).toList();
    copy.prefetch(slice);
    for (int i = 0; i < slice.size() && !queue.isEmpty(); i++) {
      applyNext(author, 0);
    }
  }

  /// @param depth how many edits are waiting for this one, of which no two have the same author
  private void apply(Edit edit, int depth) {
    while (copy.tryApply(edit) instanceof Admission.Missing(Id missing)) {
      while (copy.stored().replica().history().count(missing.author()) <= missing.number()) {
        applyNext(missing.author(), depth + 1);
      }
    }
  }

  private void applyNext(Author author, int depth) {
    ArrayDeque<Edit> queue = queues.get(author);
    if (queue == null || depth > MAX_AUTHORS) {
      throw new MalformedException("a node sent an edit before what it refers to");
    }
    Edit edit = queue.remove();
    weight -= edit.weight();
    if (queue.isEmpty()) {
      queues.remove(author);
    }
    apply(edit, depth);
  }
}
