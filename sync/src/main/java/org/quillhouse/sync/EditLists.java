package org.quillhouse.sync;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Transactions;

/// Weighs lists of edits, and cuts them to fit messages.
public final class EditLists {
  /// The pause between two [#round]s. With a shorter one, a receiver would fall behind on the
  /// messages of every story.
  public static final int ROUND_MILLIS = 8;

  private static final int MESSAGE_WEIGHT = 32 << 10;
  private static final int ROUND_WEIGHT = 128 << 10;

  private EditLists() {}

  public static int weight(List<Edit> edits) {
    int weight = 0;
    for (int i = 0; i < edits.size(); i++) {
      weight += edits.get(i).weight();
    }
    return weight;
  }

  /// How far `edits` take each of their authors.
  public static SortedMap<Author, Integer> ends(List<Edit> edits) {
    var ends = new TreeMap<Author, Integer>();
    edits.forEach(edit -> ends.merge(edit.author(), edit.end(), Math::max));
    return ends;
  }

  /// A view of as many of `edits` as to send in one turn. A large transaction is applied at once,
  /// but goes out in rounds, so that other stories' messages get in between and readers keep up.
  public static List<Edit> round(List<Edit> edits) {
    int size = 0;
    for (int weight = 0; size < edits.size() && weight < ROUND_WEIGHT; size++) {
      weight += edits.get(size).weight();
    }
    return edits.subList(0, size);
  }

  /// One author's consecutive `edits` from the step `number` on, of which there must be some.
  public static List<Edit> from(List<Edit> edits, int number) {
    if (number <= edits.getFirst().number()) {
      return edits;
    }
    var rest = new ArrayList<Edit>();
    for (Edit edit : edits) {
      if (edit.end() > number) {
        rest.add(edit.slice(Math.max(number, edit.number()), edit.end()));
      }
    }
    return rest;
  }

  /// Whether there are some, and [#cut] would leave them together.
  public static boolean areOneMessage(List<Edit> edits) {
    return !edits.isEmpty() && weightUpToFull(edits) <= MESSAGE_WEIGHT;
  }

  /// Cuts between transactions. One that is too heavy by itself gets messages of its own.
  public static List<List<Edit>> cut(List<Edit> edits) {
    if (areOneMessage(edits)) {
      return List.of(edits);
    }
    var messages = new ArrayList<List<Edit>>(1);
    for (List<Edit> group : cut(edits, index -> Transactions.endIndex(edits, index))) {
      // Never inside an edit, since each came here in a message and so fits in one.
      messages.addAll(cut(group, index -> index + 1));
    }
    return messages;
  }

  /// Cuts so that each message also has only one author's consecutive edits. Each author's keep
  /// their order, but may pass those of others.
  public static List<List<Edit>> cutByAuthor(List<Edit> edits) {
    var stretches = new ArrayList<List<Edit>>();
    var latest = new HashMap<Author, List<Edit>>();
    for (Edit edit : edits) {
      List<Edit> stretch = latest.get(edit.author());
      if (stretch == null || stretch.getLast().end() != edit.number()) {
        stretch = new ArrayList<>();
        stretches.add(stretch);
        latest.put(edit.author(), stretch);
      }
      stretch.add(edit);
    }
    return stretches.stream().flatMap(stretch -> cut(stretch).stream()).toList();
  }

  /// Whether there are some, and each goes on from the one before it, under the same author.
  public static boolean areConsecutive(List<Edit> edits) {
    for (int i = 1; i < edits.size(); i++) {
      Edit before = edits.get(i - 1);
      if (edits.get(i).number() != before.end() || !edits.get(i).author().equals(before.author())) {
        return false;
      }
    }
    return !edits.isEmpty();
  }

  /// Stops counting once a message is overfull.
  private static int weightUpToFull(List<Edit> edits) {
    int weight = 0;
    for (int i = 0; i < edits.size() && weight <= MESSAGE_WEIGHT; i++) {
      weight += edits.get(i).weight();
    }
    return weight;
  }

  /// @param nextCut the first index after the one given at which the list may be cut
  private static List<List<Edit>> cut(List<Edit> edits, IntUnaryOperator nextCut) {
    var parts = new ArrayList<List<Edit>>(1);
    int from = 0;
    int weight = 0;
    for (int i = 0, end; i < edits.size(); i = end) {
      end = nextCut.applyAsInt(i);
      int next = end == i + 1 ? edits.get(i).weight() : weightUpToFull(edits.subList(i, end));
      if (i > from && weight + next > MESSAGE_WEIGHT) {
        parts.add(edits.subList(from, i));
        from = i;
        weight = 0;
      }
      weight += next;
    }
    if (from < edits.size()) {
      parts.add(edits.subList(from, edits.size()));
    }
    return parts;
  }
}
