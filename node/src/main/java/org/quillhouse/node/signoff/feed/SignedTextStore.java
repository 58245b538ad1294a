package org.quillhouse.node.signoff.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.ledger.StatementStore;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.signoff.item.SignedText;
import org.quillhouse.sync.Names;
import org.quillhouse.text.edit.Edit;

/// Keeps signed words apart from the story that they came from, so that nothing done to the draft
/// can make them unreadable. Each text is an internal story, named by its SHA-256, that holds it in
/// numbered parts. Any number of nodes may write those, since all write the same. For any thread.
public final class SignedTextStore {
  /// In UTF-16 units, of which each is at most three bytes of an [Edit.SignOff].
  static final int PART_LENGTH = 64 << 10;

  /// More would stand in the queues between nodes, ahead of other stories' keys.
  private static final int PARTS_AT_ONCE = 4;

  private static final int NUMBER_DIGITS = 5;

  private static final String NAME = "words.";

  /// Starts the id of every internal story that holds words.
  public static final String PREFIX = Names.INTERNAL + NAME;

  private final StatementStore store;

  public SignedTextStore(StatementStore store) {
    this.store = store;
  }

  /// Must return before a statement that names these words is written anywhere. A retry writes only
  /// the parts that are missing.
  public void put(String story, String text) throws InterruptedException, CoreBusyException {
    String id = idOf(story, SignedText.sha256Of(text));
    SortedMap<Integer, String> saved = partsIn(store.read(id));
    var missing = new ArrayList<String>();
    for (int part = 0, from = 0; from < text.length(); part++) {
      int to = Math.min(text.length(), from + PART_LENGTH);
      if (Character.isHighSurrogate(text.charAt(to - 1))) {
        to--;
      }
      if (!saved.containsKey(part)) {
        String number = Integer.toString(part);
        missing.add(
            "0".repeat(NUMBER_DIGITS - number.length()) + number + text.substring(from, to));
      }
      from = to;
      if (missing.size() == PARTS_AT_ONCE || from == text.length()) {
        store.enterAll(id, List.copyOf(missing));
        missing.clear();
      }
    }
  }

  /// Finds words again that this store has lost.
  public interface Draft {
    Optional<String> find() throws InterruptedException, CoreBusyException;
  }

  /// The words of a saved statement, checked against their hash. If they are lost, they are taken
  /// from `draft` and saved again.
  ///
  /// @throws HttpProblem 410 if the draft has lost them too. They were saved before the statement,
  ///   so waiting would not bring them.
  public String get(String story, String sha256, Draft draft)
      throws InterruptedException, CoreBusyException {
    String whole = textIn(store.read(idOf(story, sha256)));
    if (SignedText.sha256Of(whole).equals(sha256)) {
      return whole;
    }
    String found =
        draft
            .find()
            .filter(it -> SignedText.sha256Of(it).equals(sha256))
            .orElseThrow(
                () -> new HttpProblem(410, "The words of this sign-off were lost with two disks."));
    put(story, found);
    return found;
  }

  /// As much of a text as these statements of its internal story have.
  public static String textIn(List<Edit.SignOff> statements) {
    var text = new StringBuilder();
    partsIn(statements).values().forEach(part -> text.append(part, NUMBER_DIGITS, part.length()));
    return text.toString();
  }

  /// Each still starts with its number.
  private static SortedMap<Integer, String> partsIn(List<Edit.SignOff> statements) {
    var parts = new TreeMap<Integer, String>();
    for (Edit.SignOff edit : statements) {
      parts.put(Integer.parseInt(edit.statement(), 0, NUMBER_DIGITS, 10), edit.statement());
    }
    return parts;
  }

  private static String idOf(String story, String sha256) {
    return Names.attachedTo(story, NAME + sha256);
  }
}
