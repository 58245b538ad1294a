package org.quillhouse.sync.laptop.store;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.quillhouse.sync.StoryState;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.format.Mark;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;

/// Which withdrawn changes to fields a [Rebase] makes again, and how. The browser's
/// `field-remake.ts` has the same rules.
///
/// Of each field it is the last withdrawn change. Its copy replaces only a value that it had seen.
/// Any other value stands, and the copy is kept as one that lost to it, which browsers mark. It
/// costs O(story).
final class FieldRemake {
  /// These had seen the value that is left. Hand-ins come last, so that none is undone by another.
  final List<Edit.Field> replacing = new ArrayList<>();

  private final List<Edit.Field> losing = new ArrayList<>();
  private final Map<Edit.Field, Integer> arrivals = new HashMap<>();
  private final Predicate<Edit.Field> isWithdrawn;

  FieldRemake(History history, Predicate<Edit.Field> isWithdrawn) {
    this.isWithdrawn = isWithdrawn;
    var state = new StoryState.Reader();
    for (Edit edit : history.lacking(Version.EMPTY, Integer.MAX_VALUE)) {
      if (edit instanceof Edit.Field change) {
        arrivals.put(change, arrivals.size());
        state.add(change);
      }
    }
    List<Edit.Field> all = history.fieldChanges();
    var byName =
        all.stream()
            .filter(it -> !it.name().equals(Mark.FIELD))
            .collect(Collectors.groupingBy(Edit.Field::name, TreeMap::new, Collectors.toList()));
    for (List<Edit.Field> changes : byName.values()) {
      if (changes.getFirst().name().equals(StoryState.FIELD)) {
        // Each takes back only the hand-in that it names, so none replaces another.
        changes.stream()
            .filter(isWithdrawn.and(it -> !StoryState.isHandIn(it)))
            .forEach(replacing::add);
        takeBackReplaced(changes);
        continue;
      }
      changes.reversed().stream()
          .filter(isWithdrawn)
          .findFirst()
          .ifPresent(last -> plan(last, changes));
    }
    all.stream().filter(isWithdrawn.and(state::stands)).forEach(replacing::add);
  }

  /// Before any other stamped edit of `author`'s, whose Lamport time would carry them past a rival.
  void writeLosing(Replica into, Author author, long epochSeconds) {
    var unaware = new CausalStamp(epochSeconds, List.of(), 0);
    for (Edit.Field change : losing) {
      int step = into.history().count(author);
      into.apply(new Edit.Field(author, step, unaware, change.name(), change.value()));
    }
  }

  /// Any change of state ends its own author's last hand-in, and a copy has another author.
  private void takeBackReplaced(List<Edit.Field> changes) {
    var before = new HashMap<Author, Edit.Field>();
    for (Edit.Field change : changes) {
      Edit.Field last = before.put(change.author(), change);
      if (last == null || !StoryState.isHandIn(last) || isWithdrawn.test(last)) {
        continue;
      }
      if (isWithdrawn.test(change)) {
        String value = StoryState.takeBack(new Id(last.author(), last.number()));
        replacing.add(
            new Edit.Field(change.author(), change.number(), change.stamp(), change.name(), value));
      }
    }
  }

  /// @param changes all of that field's, with the winner last
  private void plan(Edit.Field last, List<Edit.Field> changes) {
    List<Edit.Field> seen =
        changes.subList(0, changes.indexOf(last)).stream()
            .filter(change -> arrivals.getOrDefault(change, 0) < arrivals.getOrDefault(last, 0))
            .toList();
    // The one that is left may be a copy of one that was seen.
    boolean isLeftSeen =
        changes.reversed().stream()
            .filter(isWithdrawn.negate())
            .limit(1)
            .allMatch(left ->
                seen.stream()
                    .anyMatch(it -> isBySameUser(it, left) && it.value().equals(left.value())));
    (isLeftSeen ? replacing : losing).add(last);
  }

  private static boolean isBySameUser(Edit.Field a, Edit.Field b) {
    return a.author().user().equals(b.author().user());
  }
}
