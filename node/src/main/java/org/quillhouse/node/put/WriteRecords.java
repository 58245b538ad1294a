package org.quillhouse.node.put;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.PutField;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.NonTextEdits;
import org.quillhouse.text.history.Version;

/// What a story's field changes say of the writes to one [Part], in the order that all nodes agree
/// on.
///
/// @param all everybody's records
/// @param own one user's
/// @param ownEnds how far those take each of that user's authors
/// @param ledger how many have been begun
record WriteRecords(Latest all, Latest own, Version ownEnds, int ledger) {
  /// @param count of the records in question
  /// @param place of their last one among everybody's, from 1
  /// @param ledger the one that was then in use
  record Latest(int count, Edit.@Nullable Field record, int place, int ledger) {
    static final Latest NONE = new Latest(0, null, 0, 0);
  }

  /// O(field changes).
  static WriteRecords among(List<Edit.Field> fieldChanges, Part part, String user) {
    var tally = new Tally(part);
    fieldChanges.stream().filter(tally::concerns).forEach(tally::add);
    return tally.of(user);
  }

  /// The same, at the cost of only the changes that have come since this story was last asked.
  static WriteRecords in(History story, Part part, String user) {
    Tally tally = story.summaries().take(Tally.class, part);
    if (tally == null || !tally.advance(story.nonTextEdits)) {
      tally = new Tally(part);
      tally.advance(story.nonTextEdits);
    }
    WriteRecords records = tally.of(user);
    story.summaries().keep(tally, part);
    return records;
  }

  private static final class Tally {
    private final String newLedger;
    private final String prefix;
    private final Map<String, Latest> byUser = new HashMap<>();
    private final Map<String, Map<Author, Integer>> endsByUser = new HashMap<>();
    private Latest all = Latest.NONE;
    private int ledger;

    // In the order of their arrival: how many edits it has read, and the last that it added.
    private int read;
    private int lastAdded = -1;

    Tally(Part part) {
      newLedger = PutField.newLedger(part.spelled());
      prefix = PutField.recordPrefix(part.spelled());
    }

    boolean concerns(Edit edit) {
      return edit instanceof Edit.Field change
          && change.name().equals(PutField.NAME)
          && (change.value().equals(newLedger) || change.value().startsWith(prefix));
    }

    /// Returns false if it is ahead of `edits`, or a new one belongs before one that it has.
    boolean advance(NonTextEdits edits) {
      if (read > edits.size()) {
        return false;
      }
      List<Integer> fresh =
          IntStream.range(read, edits.size())
              .filter(index -> concerns(edits.get(index)))
              .boxed()
              .sorted(edits::compare)
              .toList();
      for (int index : fresh) {
        if (lastAdded >= 0 && edits.compare(index, lastAdded) < 0) {
          return false;
        }
        add((Edit.Field) edits.get(index));
        lastAdded = index;
      }
      read = edits.size();
      return true;
    }

    void add(Edit.Field change) {
      if (change.value().equals(newLedger)) {
        ledger++;
        return;
      }
      String user = change.author().user();
      all = new Latest(all.count() + 1, change, all.count() + 1, ledger);
      int count = byUser.getOrDefault(user, Latest.NONE).count() + 1;
      byUser.put(user, new Latest(count, change, all.count(), ledger));
      endsByUser
          .computeIfAbsent(user, _ -> new HashMap<>())
          .merge(change.author(), change.end(), Math::max);
    }

    WriteRecords of(String user) {
      Version ends = Version.of(endsByUser.getOrDefault(user, Map.of()));
      return new WriteRecords(all, byUser.getOrDefault(user, Latest.NONE), ends, ledger);
    }
  }
}
