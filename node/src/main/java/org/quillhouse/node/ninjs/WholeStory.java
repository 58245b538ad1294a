package org.quillhouse.node.ninjs;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.quillhouse.sync.StoryState;
import org.quillhouse.sync.node.access.AccessList;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.text.format.FormattedText;
import org.quillhouse.text.format.Restyle;
import org.quillhouse.text.format.Span;

/// All of a story that is exported and imported. That leaves out its history, its comments and its
/// sign-offs.
///
/// @param fields by the names that laptops use, with the headline and the note. None is empty.
/// @param uncheckedFields values that a laptop may write, though a script may not. They are set
///   after the others.
/// @param access its list, if it has one
/// @param isOpened whether all staff may use it, though its id is a private one
public record WholeStory(
    FormattedText body,
    SortedMap<String, String> fields,
    SortedMap<String, String> uncheckedFields,
    StoryState state,
    Optional<AccessList> access,
    boolean isOpened) {
  /// A member of JSON and its objects.
  private static final int BYTES_A_FIELD = 400;

  /// Its record, its state and its text.
  private static final int OTHER_STEPS = 3;

  /// About the memory that the fields take, also as a tree of JSON.
  public long fieldsBytes() {
    return allValues().mapToLong(it -> BYTES_A_FIELD + 2L * it.length()).sum();
  }

  /// Why one write could not make it, if it could not.
  public Optional<String> whyTooLarge() {
    long characters =
        Stream.concat(Stream.of(body.text()), uncheckedFields.values().stream())
            .mapToLong(it -> it.codePointCount(0, it.length()))
            .sum();
    if (characters > Protocol.MAX_TRANSACTION_CHARACTERS) {
      return Optional.of(StyledLines.TOO_LONG);
    }
    return OTHER_STEPS + allValues().count() + styles().size() > Protocol.MAX_TRANSACTION_RANGES
        ? Optional.of("A story may have at most 300,000 formatted stretches.")
        : Optional.empty();
  }

  /// Those of its body. One serves a whole list or table.
  public List<Restyle> styles() {
    var styles = new ArrayList<Restyle>();
    for (Span span : body.spans().stream().filter(it -> it.style().isOfParagraphs()).toList()) {
      boolean goesOn =
          !styles.isEmpty()
              && styles.getLast().style() == span.style()
              && styles.getLast().to() + 1 == span.from();
      int from = goesOn ? styles.removeLast().from() : span.from();
      styles.add(new Restyle(from, span.to(), span.style(), span.value()));
    }
    body.spans().stream()
        .filter(it -> !it.style().isOfParagraphs())
        .forEach(it -> styles.add(Restyle.giving(it)));
    return styles;
  }

  private Stream<String> allValues() {
    return Stream.concat(fields.values().stream(), uncheckedFields.values().stream());
  }
}
