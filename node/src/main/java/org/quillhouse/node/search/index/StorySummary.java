package org.quillhouse.node.search.index;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.quillhouse.node.signoff.item.WireItem;
import org.quillhouse.sync.StoryState;

/// What the story list shows of one story.
///
/// @param excerpt its opening, or in a search the passage that matched
/// @param present some of the users who have it open
/// @param presentCount how many they are in all
/// @param wire each state that one of its items on the wire is in
/// @param fingerprint changes whenever anything does that a sign-off would send
/// @param unsentChanges whether it went out whole, and now differs from that
/// @param matched the words of this row that a search has found, in the forms that it has
/// @param why in a list of what awaits a user, why this does. Otherwise it is empty.
public record StorySummary(
    String id,
    String slug,
    String headline,
    String byline,
    String urgency,
    StoryState state,
    String excerpt,
    long changedAtMillis,
    List<String> present,
    int presentCount,
    List<WireItem.State> wire,
    String fingerprint,
    boolean unsentChanges,
    @JsonUnwrapped Routing routing,
    List<String> matched,
    String why) {

  private static final int MAX_PRESENT = 5;

  public StorySummary changedAt(long millis) {
    return new StorySummary(
        id,
        slug,
        headline,
        byline,
        urgency,
        state,
        excerpt,
        millis,
        present,
        presentCount,
        wire,
        fingerprint,
        unsentChanges,
        routing,
        matched,
        why);
  }

  /// The same place and state in the list, with the words of a later reading.
  StorySummary withWordsOf(StorySummary later) {
    return new StorySummary(
        id,
        later.slug,
        later.headline,
        later.byline,
        later.urgency,
        state,
        later.excerpt,
        changedAtMillis,
        present,
        presentCount,
        wire,
        later.fingerprint,
        unsentChanges,
        routing,
        matched,
        why);
  }

  StorySummary withMatchesOf(String typed) throws IOException {
    String shown = String.join("\n", excerpt, headline, slug, byline);
    return new StorySummary(
        id,
        slug,
        headline,
        byline,
        urgency,
        state,
        excerpt,
        changedAtMillis,
        present,
        presentCount,
        wire,
        fingerprint,
        unsentChanges,
        routing,
        SearchTerms.matchesIn(shown, typed, routing.language()),
        why);
  }

  StorySummary because(String reason) {
    return new StorySummary(
        id,
        slug,
        headline,
        byline,
        urgency,
        state,
        excerpt,
        changedAtMillis,
        present,
        presentCount,
        wire,
        fingerprint,
        unsentChanges,
        routing,
        matched,
        reason);
  }

  StorySummary withUrgency(int value) {
    return new StorySummary(
        id,
        slug,
        headline,
        byline,
        Integer.toString(value),
        state,
        excerpt,
        changedAtMillis,
        present,
        presentCount,
        wire,
        fingerprint,
        unsentChanges,
        routing,
        matched,
        why);
  }

  public StorySummary with(
      List<String> users, List<WireItem.State> states, Optional<String> sentFingerprint) {
    List<String> some = users.stream().sorted().limit(MAX_PRESENT).toList();
    return new StorySummary(
        id,
        slug,
        headline,
        byline,
        urgency,
        state,
        excerpt,
        changedAtMillis,
        some,
        users.size(),
        states,
        fingerprint,
        sentFingerprint.filter(sent -> !sent.equals(fingerprint)).isPresent(),
        routing,
        matched,
        why);
  }
}
