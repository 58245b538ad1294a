package org.quillhouse.cli.archive;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.quillhouse.cli.backup.ArchivingRecords;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;

/// The steps of an archiving: freeze the story, read it, name the successor after that text, give
/// the order, record it for a later restore, and write the text. Each step can be repeated, so a
/// command that was cut short is finished by running it again.
///
/// A freeze runs out, so a command that stops before its order changes nothing. Only the order
/// closes the story for good. So the story is read again after it, and if the text has changed
/// meanwhile, the successor is left empty and another takes its place.
///
/// Commands with different texts never write into one story. Of two at once, the later order wins,
/// which also archives the other's successor.
record Archiver(ArchiveTarget cluster, ArchivingRecords records) {
  /// How many of an author's steps are carried on.
  interface KeptSteps {
    int of(History story, Author author);
  }

  /// Returns the successor's id.
  ///
  /// @param again whether to replace the successor that the story may already have
  String archive(String story, KeptSteps kept, boolean again)
      throws InterruptedException, IOException {
    long frozenAt = cluster.freeze(story);
    List<Succession> known = cluster.successions();
    Optional<Succession> earlier = find(story, known);
    Optional<String> begun = earlier.filter(_ -> !again).map(Succession::successor);
    List<String> replaced =
        begun
            .map(it -> carriedOnAs(it, known))
            .orElseGet(() -> List.of(lineFrom(story, known).getLast()));
    Supplier<SuccessorText> reading = () -> textOf(story, kept, frozenAt, replaced, known);
    SuccessorText text = reading.get();
    String successor =
        text.ids(originOf(story, known))
            .filter(id -> begun.equals(Optional.of(id)) || isFreeFor(text, id, known))
            .findFirst()
            .orElseThrow();
    if (!again) {
      requireNoRival(story, successor, known);
    }
    boolean isLastText;
    try {
      List<Succession> orders =
          close(begun.isPresent() ? List.of(story) : lineFrom(story, known), successor, known);
      isLastText = reading.get().equals(text);
      if (isLastText) {
        carryOn(text, successor, orders);
      }
    } catch (SetupException e) {
      requireNoRival(
          story,
          successor,
          cluster.successions().stream().filter(it -> !known.contains(it)).toList());
      throw e;
    }
    requireNoRival(story, successor, cluster.successions());
    return isLastText ? successor : archive(story, kept, /* again= */ true);
  }

  private SuccessorText textOf(
      String story, KeptSteps kept, long frozenAt, List<String> replaced, List<Succession> known) {
    History history = cluster.read(story);
    List<AccessRecord> access =
        listsOf(replaced, known, id -> id.equals(story) ? history : cluster.read(id));
    return SuccessorText.of(story, history, frozenAt, author -> kept.of(history, author), access);
  }

  /// A successor takes the list of the story that it replaces, whichever story its text is from.
  /// One with no list may have been left empty, and stands for those that it replaced in its turn.
  private static List<AccessRecord> listsOf(
      List<String> replaced, List<Succession> known, Function<String, History> read) {
    var records = new ArrayList<AccessRecord>();
    var seen = new HashSet<String>();
    for (var left = new ArrayDeque<>(replaced); !left.isEmpty(); ) {
      String id = left.remove();
      if (seen.add(id) && !records.addAll(StoryAccess.in(id, read.apply(id)).standing())) {
        left.addAll(carriedOnAs(id, known));
      }
    }
    return records;
  }

  private static List<String> carriedOnAs(String successor, List<Succession> known) {
    return known.stream()
        .filter(it -> it.successor().equals(successor) && !it.isReplaced())
        .map(Succession::story)
        .sorted()
        .toList();
  }

  /// The line's open story is closed first, so that one order moves everybody to the successor.
  private List<Succession> close(List<String> line, String successor, List<Succession> known) {
    var orders = new ArrayList<Succession>();
    for (String id : line.reversed()) {
      orders.add(
          cluster.order(
              id, successor, find(id, known).map(Succession::replaceableAtMillis).orElse(0L)));
    }
    // The line's earlier orders too, whose commands may have stopped before they made a record.
    String origin = originOf(line.getFirst(), known);
    known.stream().filter(it -> it.origin().equals(origin)).forEach(orders::add);
    return orders;
  }

  private void carryOn(SuccessorText text, String successor, List<Succession> orders)
      throws InterruptedException, IOException {
    List<Edit> edits = text.edits();
    records.save(successor, orders, edits);
    int written = cluster.read(successor).count(text.author());
    cluster.write(successor, edits.stream().filter(it -> it.end() > written).toList());
  }

  /// A story that begins with this very text is adopted: laptops have returned it after a restore.
  private boolean isFreeFor(SuccessorText text, String id, List<Succession> known) {
    if (known.stream().anyMatch(it -> it.story().equals(id) || it.successor().equals(id))) {
      return false;
    }
    History there = cluster.read(id);
    return there.version().isEmpty() || there.count(text.author()) > 0;
  }

  private static void requireNoRival(String story, String successor, List<Succession> known) {
    String ordered =
        find(successor, known)
            .filter(Succession::isReplaced)
            .or(() -> find(story, known))
            .map(Succession::successor)
            .orElse(successor);
    if (!ordered.equals(successor)) {
      throw new SetupException(
          "another command has begun to carry %s on as %s; read that, and if it is wrong or empty, see --again"
              .formatted(story, ordered));
    }
  }

  /// The story, and each in which it has been carried on.
  private static List<String> lineFrom(String story, List<Succession> known) {
    var line = new LinkedHashSet<String>();
    Optional<String> next = Optional.of(story);
    while (next.isPresent() && line.add(next.get())) {
      next = find(next.get(), known).map(Succession::successor);
    }
    return List.copyOf(line);
  }

  private static String originOf(String story, List<Succession> known) {
    return known.stream()
        .filter(it -> it.story().equals(story) || it.successor().equals(story))
        .map(Succession::origin)
        .findFirst()
        .orElse(story);
  }

  private static Optional<Succession> find(String id, List<Succession> known) {
    return known.stream().filter(it -> it.story().equals(id)).findFirst();
  }
}
