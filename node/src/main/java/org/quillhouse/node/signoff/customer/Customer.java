package org.quillhouse.node.signoff.customer;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

    /// Ends a purchase that is replaced between a loss and its confirmation. The change may repeat
    /// a lost one of any age, so nothing is known to have been given by that purchase.
    public static final Instant UNKNOWN = Instant.EPOCH;

    boolean isOpen() {
      return until.equals(OPEN);
    }
  }

  /// The record after a `customer set`.
  ///
  /// @param present where pushes are to begin, unless it has them already
  /// @param end of the present purchase, if that changes
  public Customer changedTo(Terms next, String nextSecret, FeedPlace present, Instant end) {
    var past = new ArrayList<>(earlier);
    Purchase ended = terms.purchase;
    if (!ended.equals(next.purchase)) {
      past.removeIf(it -> it.purchase.equals(ended) && !it.until.isAfter(end));
      past.add(new Past(ended, end));
    }
    return new Customer(
        next,
        nextSecret,
        next.push.isEmpty() ? null : Objects.requireNonNullElse(pushFrom, present),
        past);
  }

  Customer withoutPushes() {
    return new Customer(terms, secret, null, earlier);
  }

  /// Whether an operator would set the two in the same way.
  public boolean isSetLike(Customer other) {
    return terms.equals(other.terms) && secret.equals(other.secret);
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
