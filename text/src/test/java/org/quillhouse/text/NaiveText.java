package org.quillhouse.text;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.edit.Side;

/// Rules R1 and R2 written the slow and obvious way: a real tree, with a node for each character.
/// It shares no logic with [Replica]. Edits must be given once each, in an order in which they
/// apply.
final class NaiveText {
  enum Rule {
    OWN_FIRST,
    PLAIN_FUGUE
  }

  private static final class Node {
    final @Nullable Id id;
    final int character;
    final List<Node> left = new ArrayList<>();
    final List<Node> right = new ArrayList<>();
    boolean deleted;

    Node(@Nullable Id id, int character) {
      this.id = id;
      this.character = character;
    }

    Id id() {
      return Objects.requireNonNull(id);
    }
  }

  private final Rule rule;
  private final Map<Section, Node> roots = new EnumMap<>(Section.class);
  private final Map<Id, Node> nodes = new HashMap<>();
  private final Map<Author, Integer> counts = new HashMap<>();

  NaiveText(Rule rule, List<? extends Edit> edits) {
    this.rule = rule;
    for (Section section : Section.values()) {
      roots.put(section, new Node(null, 0));
      root(section).deleted = true;
    }
    edits.forEach(this::apply);
  }

  static NaiveText of(List<? extends Edit> edits) {
    return new NaiveText(Rule.OWN_FIRST, edits);
  }

  void apply(Edit edit) {
    counts.put(edit.author(), edit.end());
    if (edit instanceof Edit.Insert insert) {
      Node parent =
          insert.parent() == null
              ? root(Objects.requireNonNull(insert.root()))
              : node(insert.parent());
      Side side = insert.side();
      int number = insert.number();
      for (int character : insert.text().codePoints().toArray()) {
        var child = new Node(new Id(insert.author(), number++), character);
        nodes.put(child.id(), child);
        adopt(parent, side, child);
        parent = child;
        side = Side.RIGHT;
      }
    } else if (edit instanceof Edit.Delete delete) {
      for (int number = delete.target().from(); number < delete.target().to(); number++) {
        node(new Id(delete.target().author(), number)).deleted = true;
      }
    }
  }

  /// The edit that typing would make. It is not applied.
  Edit.Insert insert(Author author, int at, String text) {
    List<Node> all = walk(Section.BODY);
    Node left = at == 0 ? root(Section.BODY) : visible().get(at - 1);
    int number = counts.getOrDefault(author, 0);
    return left.right.isEmpty() || isOwn(left, author)
        ? new Edit.Insert(author, number, null, left.id, Side.RIGHT, text)
        : new Edit.Insert(author, number, null, all.get(all.indexOf(left) + 1).id, Side.LEFT, text);
  }

  /// The edit that deleting one character would make. It is not applied.
  Edit.Delete delete(Author author, int at) {
    Id id = visible().get(at).id();
    var target = new IdRange(id.author(), id.number(), id.number() + 1);
    return new Edit.Delete(author, counts.getOrDefault(author, 0), null, target, false);
  }

  List<Id> ids() {
    return visible().stream().map(Node::id).toList();
  }

  /// How many visible characters there are up to and including `id`.
  int positionAfter(Id id) {
    List<Node> all = walk(Section.BODY);
    return (int) all.stream().limit(all.indexOf(node(id)) + 1).filter(n -> !n.deleted).count();
  }

  String text() {
    return text(Section.BODY);
  }

  String text(Section section) {
    return walk(section).stream()
        .filter(node -> !node.deleted)
        .map(node -> Character.toString(node.character))
        .collect(Collectors.joining());
  }

  private void adopt(Node parent, Side side, Node child) {
    List<Node> siblings = side == Side.LEFT ? parent.left : parent.right;
    Comparator<Node> ownNewestFirst =
        Comparator.comparingInt(node ->
            side == Side.RIGHT && isOwn(parent, node.id().author()) ? -node.id().number() : 1);
    siblings.add(child);
    siblings.sort(ownNewestFirst.thenComparing(Node::id));
  }

  private boolean isOwn(Node node, Author author) {
    return rule == Rule.OWN_FIRST && node.id != null && node.id.author().equals(author);
  }

  private Node node(Id id) {
    return Objects.requireNonNull(nodes.get(id));
  }

  private List<Node> visible() {
    return walk(Section.BODY).stream().filter(node -> !node.deleted).toList();
  }

  private Node root(Section section) {
    return Objects.requireNonNull(roots.get(section));
  }

  private List<Node> walk(Section section) {
    record Visit(Node node, boolean withChildren) {}
    var order = new ArrayList<Node>();
    var stack = new ArrayDeque<>(List.of(new Visit(root(section), true)));
    while (!stack.isEmpty()) {
      Visit visit = stack.pop();
      if (visit.withChildren()) {
        visit.node().right.reversed().forEach(child -> stack.push(new Visit(child, true)));
        stack.push(new Visit(visit.node(), false));
        visit.node().left.reversed().forEach(child -> stack.push(new Visit(child, true)));
      } else {
        order.add(visit.node());
      }
    }
    return order;
  }
}
