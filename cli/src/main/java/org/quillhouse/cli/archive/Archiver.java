package org.quillhouse.cli.archive;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.quillhouse.cli.backup.ArchivingRecords;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.sync.Embargoes;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.node.env.LossStamp;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;

/// The steps of an archiving: freeze the story, read it, name the successor after that text, give
/// the order, record it for a later restore, write the text, and only then let people in. Each step
/// can be repeated, so a command that was cut short is finished by running it again.
///
/// A freeze runs out, so a command that stops before its order changes nothing. Only the order
/// closes the story for good. So the story is read again after it, and if the text has changed
/// meanwhile, the successor is never opened and another takes its place.
///
/// Commands with different texts never write into one story. Of two at once, the later order wins,
/// unless the other's successor is open by then.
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
    List<Succession> known = cluster.successionsAround(story);
    for (Succession it : known) {
      if (it.unfinished() && it.successor().equals(story)) {
        throw new SetupException(
            "%s may lack some of its text; run `archive %s` again first"
                .formatted(story, it.story()));
      }
    }
    return archive(story, kept, again, frozenAt, known, lastOpenOf(story, known));
  }

  /// @param lastOpen the line's last open story when the command began. It closes no later one.
  private String archive(
      String story,
      KeptSteps kept,
      boolean again,
      long frozenAt,
      List<Succession> known,
      String lastOpen)
      throws InterruptedException, IOException {
    Optional<Succession> earlier = find(story, known).filter(_ -> !again);
    Optional<String> begun = earlier.map(Succession::successor);
    List<String> closed =
        begun.map(it -> carriedOnAs(it, known)).orElseGet(() -> lineFrom(story, known));
    String replaces = earlier.map(Succession::replaces).orElse(lastOpen);
    List<String> replaced = replaces.isEmpty() ? closed : List.of(replaces);
    Supplier<SuccessorText> reading = () -> textOf(story, kept, frozenAt, closed, replaced, known);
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
          close(begun.isPresent() ? List.of(story) : closed, successor, lastOpen, known);
      isLastText = reading.get().equals(text);
      if (isLastText) {
        carryOn(text, successor, orders);
      }
    } catch (SetupException e) {
      requireNoRival(
          story,
          successor,
          cluster.successionsAround(story).stream().filter(it -> !known.contains(it)).toList());
      throw e;
    }
    List<Succession> now = cluster.successionsAround(story);
    requireNoRival(story, successor, now);
    return isLastText
        ? successor
        : archive(story, kept, /* again= */ true, frozenAt, now, lastOpen);
  }

  private SuccessorText textOf(
      String story,
      KeptSteps kept,
      long frozenAt,
      List<String> closed,
      List<String> replaced,
      List<Succession> known) {
    var histories = new HashMap<String, History>();
    Function<String, History> read = id -> histories.computeIfAbsent(id, cluster::read);
    History history = read.apply(story);
    List<String> embargoes =
        Stream.of(List.of(story), closed, replaced)
            .flatMap(List::stream)
            .sorted()
            .map(id -> read.apply(id).fieldChanges())
            .flatMap(it ->
                Stream.of(
                    Embargoes.standingAmong(it),
                    Embargoes.isUnfinishedAmong(it) ? Embargoes.HALF_TYPED : ""))
            .toList();
    return SuccessorText.of(
        story,
        history,
        frozenAt,
        author -> kept.of(history, author),
        listsOf(replaced, known, read),
        embargoes);
  }

  private static String lastOpenOf(String story, List<Succession> known) {
    String latest = lineFrom(story, known).getLast();
    return known.stream()
        .filter(it -> it.successor().equals(latest) && it.unfinished())
        .map(Succession::replaces)
        .findFirst()
        .orElse(latest);
  }

  /// A successor takes the list of the story that it replaces, whichever story its text is from.
  /// One with no list may have been left empty, and stands for those that it replaced in its turn.
  private static List<AccessRecord> listsOf(
      List<String> replaced, List<Succession> known, Function<String, History> read) {
    var records = new ArrayList<AccessRecord>();
    var seen = new HashSet<String>();
    for (var left = new ArrayDeque<>(replaced); !left.isEmpty(); ) {
      String id = left.remove();
      if (seen.add(id)
          && !records.addAll(StoryAccess.in(id, read.apply(id), LossStamp.NONE).standing())) {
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
  private List<Succession> close(
      List<String> line, String successor, String lastOpen, List<Succession> known) {
    var orders = new ArrayList<Succession>();
    for (String id : line.reversed()) {
      orders.add(
          cluster.order(
              id,
              successor,
              lastOpen,
              find(id, known).map(Succession::replaceableAtMillis).orElse(0L)));
    }
    // The line's earlier orders too, whose commands may have stopped before they made a record.
    String origin = originOf(line.getFirst(), known);
    known.stream().filter(it -> it.origin().equals(origin)).forEach(orders::add);
    return orders;
  }

  private void carryOn(SuccessorText text, String successor, List<Succession> orders)
      throws InterruptedException, IOException {
    List<Edit> edits = text.edits();
    // A restore completes the successor from the record.
    records.save(
        successor,
        orders.stream().map(it -> it.successor().equals(successor) ? it.asFinished() : it).toList(),
        edits);
    int written = cluster.read(successor).count(text.author());
    cluster.write(successor, edits.stream().filter(it -> it.end() > written).toList());
    cluster.finish(successor);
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
      boolean isOpen =
          known.stream().noneMatch(it -> it.successor().equals(ordered) && it.unfinished());
      throw new SetupException(
          "another command has begun to carry %s on as %s; ".formatted(story, ordered)
              + (isOpen
                  ? "read that, and if it is wrong or empty, see --again"
                  : "that has another text and is not open, so if the command has stopped, use --again"));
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
