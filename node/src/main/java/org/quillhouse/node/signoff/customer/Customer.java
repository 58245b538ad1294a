package org.quillhouse.node.signoff.customer;

import java.time.Instant;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.node.topics.MediaTopics;
import org.quillhouse.sync.DeskFields;

/// A `wire` user that has a record.
///
/// @param secret with which its pushes are signed
/// @param pushFrom where in the feed its pushes begin, or null if it has no URL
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
    boolean covers(Map<String, String> fields, Map<String, MediaTopics.Topic> topics) {
      return (desks.isEmpty()
              || desks.contains(DeskFields.folded(fields.getOrDefault(DeskFields.DESK, ""))))
          && (languages.isEmpty()
              || !Collections.disjoint(
                  languages, DeskFields.rangesOf(fields.getOrDefault(DeskFields.LANGUAGE, ""))))
          && (subjects.isEmpty()
              || !Collections.disjoint(
                  subjects, withBroader(DeskFields.subjectsIn(fields), topics)));
    }

    private static Set<String> withBroader(
        List<String> codes, Map<String, MediaTopics.Topic> topics) {
      var all = new HashSet<String>();
      for (String code : codes) {
        for (String at = code; all.add(at); ) {
          MediaTopics.Topic topic = topics.get(at);
          at = topic == null ? at : topic.broader();
        }
      }
      return all;
    }
  }

  public record Past(Purchase purchase, Instant until) {}

  /// Whether it has bought these words.
  public boolean hasBought(Map<String, String> fields, Map<String, MediaTopics.Topic> topics) {
    return terms.purchase.covers(fields, topics);
  }

  /// Whether it can have fetched these words at any time since they were signed off.
  public boolean couldHaveHad(SignOffRecord words, Map<String, MediaTopics.Topic> topics) {
    return hasBought(words.fields(), topics)
        || earlier.stream()
            .anyMatch(it ->
                words.takenAt().isBefore(it.until) && it.purchase.covers(words.fields(), topics));
  }
}
