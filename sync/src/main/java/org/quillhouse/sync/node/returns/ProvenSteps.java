package org.quillhouse.sync.node.returns;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.protocol.Receipt;
import org.quillhouse.text.edit.ApplyResult;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.KnownSteps;
import org.quillhouse.text.edit.Prerequisites;
import org.quillhouse.text.history.History;

/// Picks, from a laptop's edits in their order, those that can be saved now: a true receipt covers
/// them, and all that they build on is saved or has been picked.
final class ProvenSteps {
  private final History saved;
  private final Map<Author, Integer> proven = new HashMap<>();

  /// How far earlier clusters are proven to have saved each author.
  private final Map<Author, Integer> fromBefore = new HashMap<>();

  private final Map<Author, Integer> picked = new HashMap<>();
  private final Map<Author, Integer> transactionEnds = new HashMap<>();

  /// The same as `picked`, less a transaction that is unfinished.
  private final Map<Author, Integer> whole = new HashMap<>();

  /// For each author who had to be left behind, the step that was missing.
  private final Map<Author, Id> obstacles = new HashMap<>();

  ProvenSteps(History saved, List<Receipt> trueReceipts, long ownIssuer) {
    this.saved = saved;
    for (Receipt receipt : trueReceipts) {
      proven.merge(receipt.author(), receipt.count(), Math::max);
      if (receipt.issuer() != ownIssuer) {
        fromBefore.merge(receipt.author(), receipt.count(), Math::max);
      }
    }
  }

  boolean covers(Id step) {
    return step.number() < proven.getOrDefault(step.author(), 0);
  }

  List<Edit> pick(List<Edit> batch) {
    var edits = new ArrayList<Edit>(batch.size());
    for (Edit next : batch) {
      Author author = next.author();
      int end = Math.min(next.end(), proven.getOrDefault(author, 0));
      if (end <= next.number() || obstacles.containsKey(author)) {
        continue;
      }
      Edit edit = next.slice(next.number(), end);
      if (Prerequisites.check(edit, openTo(author)) instanceof ApplyResult.Missing(Id step)) {
        obstacles.put(author, step);
        continue;
      }
      edits.add(edit);
      picked.put(author, end);
      if (end
          >= transactionEnds.merge(author, edit.number() + edit.transactionSteps(), Math::max)) {
        whole.put(author, end);
      }
    }
    return edits;
  }

  /// How many of the author's steps will be saved, once those that were picked are.
  int wholeSteps(Author author) {
    return whole.getOrDefault(author, 0);
  }

  boolean areAllSaved() {
    return proven.entrySet().stream().allMatch(it -> saved.count(it.getKey()) >= it.getValue());
  }

  boolean wereAnyLeftBehind() {
    return !obstacles.isEmpty() && !areAllSaved();
  }

  /// Whether a step that was missing has since been saved.
  boolean couldPickMore() {
    return obstacles.values().stream().anyMatch(it -> saved.count(it.author()) > it.number());
  }

  /// Whether the story has a step that no earlier cluster is proven to have had, other than a
  /// change of its list. O(authors).
  boolean mayHaveChangedSinceRestore() {
    return saved.version().stream()
        .anyMatch(it ->
            !it.getKey().user().equals(Names.ACCESS_USER)
                && it.getValue() > fromBefore.getOrDefault(it.getKey(), 0));
  }

  private KnownSteps openTo(Author writer) {
    return new KnownSteps() {
      @Override
      public int count(Author author) {
        Map<Author, Integer> counts = author.equals(writer) ? picked : whole;
        return Math.max(saved.count(author), counts.getOrDefault(author, 0));
      }

      // The cluster that saved the edit has checked this, and the admission will again.
      @Override
      public boolean areCharacters(Author author, int from, int to) {
        return true;
      }
    };
  }
}
