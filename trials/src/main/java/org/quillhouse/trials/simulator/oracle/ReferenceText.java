package org.quillhouse.trials.simulator.oracle;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.edit.Side;
import org.quillhouse.text.history.Version;
import org.quillhouse.trials.simulator.world.MessageFormatter;
import org.quillhouse.trials.simulator.world.SeededRandom;
import org.quillhouse.trials.simulator.world.Violation;

/// Every step that was ever typed into one story, and the text that any set of them must give.
///
/// It shares no logic with the CRDT: it keeps one object for each character, builds the tree of
/// rule R2 outright, and walks it. So the text costs O(all that was typed), once for each version.
public final class ReferenceText {
  /// The prefix of the name of each user who may equivocate.
  public static final String EQUIVOCATOR = "forger";

  private static final class Step {
    final Id id;

    /// The edit of this one step, which is the same however the edit that carried it was cut.
    final Edit content;

    /// The version that its author had when making it. Null for an equivocator, whose steps are
    /// promised no particular order.
    final @Nullable Version seen;

    List<Step> left = List.of();
    List<Step> right = List.of();

    /// The character that its author typed just before it, at the same caret.
    @Nullable Id typedAfter;

    Step(Edit content, @Nullable Version seen) {
      this.id = new Id(content.author(), content.number());
      this.content = content;
      this.seen = seen;
    }
  }

  public final String story;
  final byte[] prefix;

  /// For each author, how far any node has told anyone that the steps are saved.
  public final Map<Author, Integer> published = new LinkedHashMap<>();

  private final Map<Author, List<Step>> steps = new HashMap<>();

  /// Where each action of several steps starts and ends, as its maker saw it and not as stamps say.
  private final Map<Author, TreeMap<Integer, Integer>> actions = new HashMap<>();

  private final List<Step> deletes = new ArrayList<>();

  /// Most edits are given out many times, cut in the same way.
  private final Set<Edit> agreed = new HashSet<>();

  private final Map<Section, List<Step>> roots = new EnumMap<>(Section.class);
  private final Map<Section, List<Step>> orders = new EnumMap<>(Section.class);
  private Version lastVersion = Version.EMPTY;
  private List<String> lastTexts = List.of("", "", "");

  ReferenceText(String story) {
    this.story = story;
    this.prefix = DiskLayout.storyPrefix(story);
  }

  /// Whether the user may give one id two contents. If so, the first that a node publishes counts.
  static boolean mayEquivocate(String user) {
    return user.startsWith(EQUIVOCATOR);
  }

  static boolean mayEquivocate(Author author) {
    return mayEquivocate(author.user());
  }

  int count(Author author) {
    return steps.getOrDefault(author, List.of()).size();
  }

  /// Takes the steps of `edit` that are new.
  void add(Edit edit, @Nullable Version seen, @Nullable Id typedAfter) {
    int known = count(edit.author());
    Violation.unless(
        edit.number() <= known, () -> "a gap before " + MessageFormatter.of(List.of(edit)));
    Id before = typedAfter;
    for (Edit content : stepsOf(edit)) {
      if (content.number() >= known) {
        var step = new Step(content, seen);
        steps.computeIfAbsent(edit.author(), _ -> new ArrayList<>()).add(step);
        if (content instanceof Edit.Insert insert) {
          step.typedAfter = before;
          before = step.id;
          hang(step, insert);
        } else if (content instanceof Edit.Delete) {
          deletes.add(step);
        }
      }
    }
  }

  void addAction(Author author, int from, int to) {
    if (to - from > 1) {
      actions.computeIfAbsent(author, _ -> new TreeMap<>()).put(from, to);
    }
  }

  /// Checks that `version` has all or none of each transaction.
  public void checkWhole(Version version, String whose) {
    version.stream().forEach(steps -> checkWhole(steps.getKey(), steps.getValue(), whose));
  }

  void checkWhole(Author author, int count, String whose) {
    var starts = actions.get(author);
    var last = starts == null ? null : starts.lowerEntry(count);
    Violation.unless(
        last == null || last.getValue() <= count,
        () ->
            "%s has part of an edit of %s: %d steps of %s, inside %s"
                .formatted(whose, story, count, author, last));
  }

  /// The id of a random published step, or null if that step is not a character.
  public @Nullable Id anyPublishedCharacter(SeededRandom random) {
    if (published.isEmpty()) {
      return null;
    }
    Author author = random.pick(List.copyOf(published.keySet()));
    Step step = step(author, random.nextInt(published.getOrDefault(author, 1)));
    return step.content instanceof Edit.Insert ? step.id : null;
  }

  /// How many steps have inserted this character, deleted or not.
  public long timesInserted(String character) {
    return orders.computeIfAbsent(Section.BODY, this::order).stream()
        .filter(step -> step.content instanceof Edit.Insert it && it.text().equals(character))
        .count();
  }

  public String publishedText() {
    return String.join("", textsAt(Version.of(published)));
  }

  /// Whether the steps of `edit` below `end` are the ones that were typed.
  public boolean agrees(Edit edit, int end) {
    if (agreed.contains(edit)) {
      return true;
    }
    boolean agrees =
        Math.min(edit.end(), end) <= count(edit.author())
            && stepsOf(edit).stream()
                .allMatch(step ->
                    step.number() >= end
                        || step.equals(step(edit.author(), step.number()).content));
    if (agrees && end >= edit.end()) {
      agreed.add(edit);
    }
    return agrees;
  }

  /// Checks that `replica` shows exactly the characters that were typed and not deleted, in the one
  /// right order.
  public void check(Replica replica, String whose) {
    Version version = replica.history().version();
    checkWhole(version, whose);
    version
        .counts()
        .forEach((author, count) ->
            Violation.unless(
                count <= count(author),
                () -> whose + " has steps that " + author + " never took in " + story));
    if (!version.equals(lastVersion)) {
      checkRuns(replica, whose);
      lastTexts = textsAt(version);
      lastVersion = version;
    }
    Violation.unless(
        Stream.of(Section.values()).map(replica::text).toList().equals(lastTexts),
        () -> whose + " has the wrong text for its edits of " + story + ", at " + version);
  }

  /// Checks for interleaving: between two characters that were typed one after the other, there may
  /// be only text whose author had seen both.
  private void checkRuns(Replica replica, String whose) {
    var shown = new ArrayList<Step>();
    var positions = new HashMap<Id, Integer>();
    for (IdRange range : replica.idsBetween(0, replica.length())) {
      positions.put(new Id(range.author(), range.to() - 1), shown.size() + range.length() - 1);
      int start = shown.size();
      for (int number = range.from(); number < range.to(); number++) {
        shown.add(step(range.author(), number));
      }
      Step first = shown.get(start);
      for (Step between :
          shown.subList(positions.getOrDefault(first.typedAfter, start - 1) + 1, start)) {
        Violation.unless(
            between.seen == null || between.seen.count(range.author()) > range.from(),
            () -> whose + " has the run up to " + first.id + " split by " + between.id);
      }
    }
  }

  private List<String> textsAt(Version version) {
    Map<Author, Integer> counts = version.counts();
    var deleted = new HashSet<Id>();
    for (Step step : deletes) {
      if (step.content instanceof Edit.Delete delete && isIn(step, counts)) {
        deleted.add(new Id(delete.target().author(), delete.target().from()));
      }
    }
    return Stream.of(Section.values()).map(section -> textOf(section, counts, deleted)).toList();
  }

  private String textOf(Section section, Map<Author, Integer> counts, Set<Id> deleted) {
    var text = new StringBuilder();
    for (Step step : orders.computeIfAbsent(section, this::order)) {
      if (step.content instanceof Edit.Insert insert
          && isIn(step, counts)
          && !deleted.contains(step.id)) {
        text.append(insert.text());
      }
    }
    return text.toString();
  }

  private List<Step> order(Section section) {
    record Visit(Step step, boolean opened) {}
    var order = new ArrayList<Step>();
    var toVisit = new ArrayDeque<Visit>();
    roots.getOrDefault(section, List.of()).forEach(root -> toVisit.add(new Visit(root, false)));
    while (!toVisit.isEmpty()) {
      Visit visit = toVisit.pop();
      if (visit.opened()) {
        order.add(visit.step());
      } else {
        visit.step().right.reversed().forEach(child -> toVisit.push(new Visit(child, false)));
        toVisit.push(new Visit(visit.step(), true));
        visit.step().left.reversed().forEach(child -> toVisit.push(new Visit(child, false)));
      }
    }
    return order;
  }

  private void hang(Step child, Edit.Insert insert) {
    orders.clear();
    Id parentId = insert.parent();
    if (parentId == null) {
      Section root = Objects.requireNonNull(insert.root());
      roots.put(root, with(roots.getOrDefault(root, List.of()), child, null));
      return;
    }
    Step parent = step(parentId.author(), parentId.number());
    if (insert.side() == Side.LEFT) {
      parent.left = with(parent.left, child, null);
    } else {
      parent.right = with(parent.right, child, parentId.author());
    }
  }

  /// Rule R2: those by `own` come first, newest first, and the others by ascending id.
  private static List<Step> with(List<Step> siblings, Step child, @Nullable Author own) {
    if (siblings.isEmpty()) {
      return List.of(child);
    }
    var all = new ArrayList<>(siblings);
    all.add(child);
    all.sort(
        Comparator.comparingInt((Step step) -> step.id.author().equals(own) ? -step.id.number() : 1)
            .thenComparing(step -> step.id));
    return all;
  }

  private Step step(Author author, int number) {
    Violation.unless(
        number < count(author),
        () -> "step " + number + " of " + author + " is built on, but was never typed or saved");
    return steps.getOrDefault(author, List.of()).get(number);
  }

  private static boolean isIn(Step step, Map<Author, Integer> counts) {
    return step.id.number() < counts.getOrDefault(step.id.author(), 0);
  }

  /// Halves again and again, since each cut of a long insert costs its length.
  public static List<Edit> stepsOf(Edit edit) {
    var steps = new ArrayList<Edit>();
    var rest = new ArrayDeque<>(List.of(edit));
    while (!rest.isEmpty()) {
      Edit next = rest.pop();
      int length = next.length();
      if (length == 1) {
        steps.add(next);
      } else {
        rest.push(next.slice(next.number() + length / 2, next.end()));
        rest.push(next.slice(next.number(), next.number() + length / 2));
      }
    }
    return steps;
  }
}
