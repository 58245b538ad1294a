package org.quillhouse.text.format;

import static org.quillhouse.text.edit.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.List;
import org.quillhouse.text.Replica;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.history.History;

/// Makes an author's marks on a replica. A bad argument gets an `IllegalArgumentException`, and
/// changes nothing.
public record Formatter(Replica replica, Author author, long epochSeconds) {
  /// What a user asks for, as one transaction. Taking off a paragraph's style leaves paragraphs
  /// that have another, which costs O(story).
  public List<Edit.Field> format(Restyle change) {
    check(change);
    if (!change.style().isOfParagraphs()) {
      return List.of(mark(change));
    } else if (change.value() != null) {
      return List.of(mark(overWholeParagraphs(change)));
    }
    List<String> marks = runsWithStyle(change).stream().map(it -> markFor(it).spelled()).toList();
    // Callers count edits, so there is one even if it does nothing.
    return append(marks.isEmpty() ? List.of("") : marks);
  }

  /// One mark, on exactly this range.
  public Edit.Field mark(Restyle change) {
    return replica.setField(author, Mark.FIELD, markFor(change).spelled(), epochSeconds);
  }

  private List<Restyle> runsWithStyle(Restyle change) {
    var runs = new ArrayList<Restyle>();
    for (Span span : FormattedText.of(TextSnapshot.of(replica.history())).spans()) {
      if (span.style() == change.style()
          && span.from() < change.to()
          && change.from() < span.to()) {
        boolean continues = !runs.isEmpty() && runs.getLast().to() + 1 == span.from();
        int from = continues ? runs.removeLast().from() : span.from();
        runs.add(new Restyle(from, span.to(), span.style(), null));
      }
    }
    return runs;
  }

  /// So a paragraph keeps its style whichever of its words are later deleted.
  private Restyle overWholeParagraphs(Restyle change) {
    int from = change.from();
    int to = change.to();
    while (from > 0 && !isLineBreak(from) && !isLineBreak(from - 1)) {
      from--;
    }
    while (to < replica.length() && !isLineBreak(to - 1) && !isLineBreak(to)) {
      to++;
    }
    return new Restyle(from, to, change.style(), change.value());
  }

  private boolean isLineBreak(int position) {
    return replica.text(position, position + 1).equals("\n");
  }

  private void check(Restyle change) {
    String value = change.value();
    checkArgument(
        0 <= change.from() && change.to() <= replica.length(), "the range is outside the text");
    checkArgument(change.from() < change.to(), "there is nothing to format");
    checkArgument(
        value == null || change.style().takes(value),
        "only a link has a value: an http, https, mailto or tel address of at most 2,000 characters, with no spaces");
  }

  private Mark markFor(Restyle change) {
    int to = change.to();
    String value = change.value();
    boolean grows = (value == null || change.style().grows()) && !isLineBreak(to - 1);
    Id limit = grows && to < replica.length() ? replica.idAt(to) : null;
    return new Mark(
        change.style(), value, replica.idAt(change.from()), replica.idAt(to - 1), grows, limit);
  }

  private List<Edit.Field> append(List<String> marks) {
    History history = replica.history();
    var edits = new ArrayList<Edit.Field>();
    for (String mark : marks) {
      CausalStamp stamp =
          edits.isEmpty()
              ? history.nextField(author, Mark.FIELD, mark, epochSeconds).stamp()
              : null;
      edits.add(
          new Edit.Field(
              author,
              history.count(author),
              stamp == null ? null : stamp.covering(marks.size()),
              Mark.FIELD,
              mark));
      history.append(edits.getLast());
    }
    return edits;
  }
}
