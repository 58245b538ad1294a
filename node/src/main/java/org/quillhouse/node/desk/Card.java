package org.quillhouse.node.desk;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import org.quillhouse.node.signoff.WireItem;

/// What the desk shows of one story.
///
/// @param excerpt its opening, or in a search the passage that matched
/// @param present some of the users who have it open
/// @param presentCount how many they are in all
/// @param wire each state that one of its items on the wire is in
public record Card(
    String id,
    String slug,
    String headline,
    String byline,
    String urgency,
    String excerpt,
    long changedAtMillis,
    List<String> present,
    int presentCount,
    List<WireItem.State> wire) {

  private static final Comparator<Card> LATEST_FIRST =
      Comparator.comparingLong(Card::changedAtMillis).reversed().thenComparing(Card::id);

  private static final int MAX_PRESENT = 5;

  /// The latest `limit` stories of `cards`, each by its latest card.
  static List<Card> latest(List<Card> cards, int limit) {
    var seen = new HashSet<String>();
    return cards.stream()
        .sorted(LATEST_FIRST)
        .filter(card -> seen.add(card.id()))
        .limit(limit)
        .toList();
  }

  Card changedAt(long millis) {
    return new Card(
        id, slug, headline, byline, urgency, excerpt, millis, present, presentCount, wire);
  }

  Card with(List<String> users, List<WireItem.State> states) {
    List<String> some = users.stream().sorted().limit(MAX_PRESENT).toList();
    return new Card(
        id, slug, headline, byline, urgency, excerpt, changedAtMillis, some, users.size(), states);
  }
}
