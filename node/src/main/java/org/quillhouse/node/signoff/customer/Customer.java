package org.quillhouse.node.signoff.customer;

import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.sync.DeskFields;

/// A `wire` user that has a record.
///
/// @param secret with which its pushes are signed
/// @param pushFrom where its pushes begin unless it has a saved place, or null if it has no URL
/// @param earlier what it had bought before
public record Customer(
    Terms terms, String secret, @Nullable FeedPlace pushFrom, List<Past> earlier) {
  /// What an operator sets.
  ///
  /// @param push a URL, or empty
  /// @param format `ninjs` or `newsml`
  public record Terms(String name, Purchase purchase, String push, String format) {}

  /// An item must have one of the desks, one of the languages and one of the subjects. An empty
  /// list asks for nothing.
  public record Purchase(List<String> desks, List<String> languages, List<String> subjects) {
    public static final Purchase EVERYTHING = new Purchase(List.of(), List.of(), List.of());

    public Purchase {
      desks = desks.stream().map(DeskFields::folded).toList();
      languages = languages.stream().map(DeskFields::folded).toList();
      subjects = List.copyOf(subjects);
    }

    /// @param fields of a sign-off with words
    boolean covers(Map<String, String> fields) {
      return (desks.isEmpty()
              || desks.contains(DeskFields.folded(fields.getOrDefault(DeskFields.DESK, ""))))
          && (languages.isEmpty()
              || !Collections.disjoint(
                  languages, DeskFields.rangesOf(fields.getOrDefault(DeskFields.LANGUAGE, ""))))
          && (subjects.isEmpty() || !Collections.disjoint(subjects, withBroader(fields)));
    }

    private static List<String> withBroader(Map<String, String> fields) {
      String broader = fields.getOrDefault(SignOffRecord.BROADER_SUBJECTS, "");
      return Stream.concat(
              DeskFields.subjectsIn(fields).stream(), Stream.of(broader.split(" ", -1)))
          .toList();
    }
  }

  /// @param until is [#OPEN] until every node goes by the purchase that followed
  public record Past(Purchase purchase, Instant until) {
    static final Instant OPEN = Instant.parse("9999-01-01T00:00:00Z");

    boolean isOpen() {
      return until.equals(OPEN);
    }
  }

  /// The same, with `end` for each earlier purchase that is still open.
  public Customer withPastEndedAt(Instant end) {
    return new Customer(
        terms,
        secret,
        pushFrom,
        earlier.stream().map(it -> it.isOpen() ? new Past(it.purchase, end) : it).toList());
  }

  /// Whether it has bought these words.
  public boolean hasBought(Map<String, String> fields) {
    return terms.purchase.covers(fields);
  }

  /// Whether it can have fetched these words at any time since they came out.
  public boolean couldHaveHad(SignOffRecord words) {
    return hasBought(words.fields())
        || earlier.stream()
            .anyMatch(it ->
                words.takenAt().isBefore(it.until)
                    && !words.isEmbargoedAt(it.until)
                    && it.purchase.covers(words.fields()));
  }
}
