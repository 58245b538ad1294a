package org.quillhouse.node.search.index;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.StoryState;
import org.quillhouse.sync.node.access.AccessLevel;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.node.env.Authenticator;

/// Which stories somebody wants to see.
///
/// @param words all must occur, and those in quotation marks together; empty for any story
/// @param writer a user who has edited the story, or a [Labels#writer]; empty for anybody
/// @param state null for any story that is not spiked, or is spiked but still out on the wire
/// @param urgency the least urgent that is wanted, from 1 to 9; 0 for any story, with one or not
/// @param labels a story must have one of the [Labels] in each of these
/// @param after where the last page ended, or null
/// @param counts whether to count all that match, whatever the page
/// @param reader null for the open stories, whose answer all users share. Otherwise it asks for the
///   restricted stories that this user may read.
/// @param withOpen whether it asks for the open stories, as it does with no reader
/// @param wire is not in the index, so each story that matches otherwise is looked up on the disk
public record SearchQuery(
    String words,
    String writer,
    @Nullable StoryState state,
    int urgency,
    int limit,
    List<List<String>> labels,
    Span changed,
    ListOrder order,
    ListOrder.@Nullable Position after,
    boolean counts,
    Authenticator.@Nullable Pass reader,
    boolean withOpen,
    WireFilter wire) {
  static final int MAX_WORDS_CHARS = 200;
  public static final int MAX_LIMIT = 200;
  private static final int LEAST_URGENT = 9;

  /// Epoch millis from the first up to, but excluding, the second.
  public record Span(long from, long to) {
    public static final Span ALWAYS = new Span(Long.MIN_VALUE, Long.MAX_VALUE);
  }

  /// The latest of the open stories.
  public SearchQuery(
      String words, String writer, @Nullable StoryState state, int urgency, int limit) {
    this(
        words,
        writer,
        state,
        urgency,
        limit,
        List.of(),
        Span.ALWAYS,
        ListOrder.LATEST,
        null,
        false,
        null);
  }

  /// Either the open stories, or a reader's restricted ones.
  public SearchQuery(
      String words,
      String writer,
      @Nullable StoryState state,
      int urgency,
      int limit,
      List<List<String>> labels,
      Span changed,
      ListOrder order,
      ListOrder.@Nullable Position after,
      boolean counts,
      Authenticator.@Nullable Pass reader) {
    this(
        words,
        writer,
        state,
        urgency,
        limit,
        labels,
        changed,
        order,
        after,
        counts,
        reader,
        reader == null,
        WireFilter.ANY);
  }

  public SearchQuery {
    if (words.length() > MAX_WORDS_CHARS) {
      throw new IllegalArgumentException("A search is at most " + MAX_WORDS_CHARS + " characters.");
    }
    // One more than a page shows whether there is another.
    if (limit < 1 || limit > MAX_LIMIT + 1) {
      throw new IllegalArgumentException("The limit is from 1 to " + MAX_LIMIT + ".");
    }
    if (urgency < 0 || urgency > LEAST_URGENT) {
      throw new IllegalArgumentException("The urgency is from 1 to " + LEAST_URGENT + ".");
    }
    Objects.requireNonNull(writer);
    words = words.strip();
  }

  /// The same question about the restricted stories that this user may read.
  public SearchQuery restrictedTo(Authenticator.Pass user) {
    return new SearchQuery(
        words, writer, state, urgency, limit, labels, changed, order, after, counts, user, false,
        wire);
  }

  /// The same question about all that this user may read, open or restricted.
  public SearchQuery allFor(Authenticator.Pass user) {
    return new SearchQuery(
        words, writer, state, urgency, limit, labels, changed, order, after, counts, user, true,
        wire);
  }

  /// Such stories are never counted, since that would look up every story there is.
  public SearchQuery onlyIf(WireFilter filter) {
    return new SearchQuery(
        words,
        writer,
        state,
        urgency,
        limit,
        labels,
        changed,
        order,
        after,
        counts && filter == WireFilter.ANY,
        reader,
        withOpen,
        filter);
  }

  /// Whether whoever asks this may see a story with this list. It must name even an admin.
  public boolean mayShow(StoryAccess access) {
    return !access.isRestricted()
        || (reader != null
            && access.levelOf(reader) != AccessLevel.NONE
            && !Collections.disjoint(Labels.ofReaders(access), Labels.ofReader(reader)));
  }

  /// Whether the story comes after the last page.
  boolean isAhead(StorySummary story) {
    return after == null || order.positionOf(story).compareTo(after) > 0;
  }

  /// Whether a row alone shows that its story matches, given who wrote in it.
  boolean isDecidedByRow() {
    return !hasWords() && withOpen && !asksWhoIsAwaited();
  }

  boolean hasLabelsOf(StorySummary story) {
    return labels.stream().noneMatch(it -> Collections.disjoint(Labels.of(story.routing()), it));
  }

  private boolean asksWhoIsAwaited() {
    return awaited().isPresent();
  }

  /// The [Labels#awaiting] label that it asks for, if any.
  Optional<String> awaited() {
    return labels.stream()
        .flatMap(List::stream)
        .filter(it -> it.startsWith(Labels.awaiting("")))
        .findAny();
  }

  public boolean hasWords() {
    return !words.isEmpty();
  }

  /// Whether any edit to a story that is listed, and not only a new state, may change the matches.
  public boolean dependsOnEveryEdit() {
    return hasWords()
        || !writer.isEmpty()
        || urgency > 0
        || wire != WireFilter.ANY
        || asksWhoIsAwaited()
        || !changed.equals(Span.ALWAYS);
  }

  /// Whether a story has the state, the urgency and the date that are wanted.
  ///
  /// @param isOnWire whether customers may use a story, now or when its embargo ends
  public boolean admits(StorySummary story, Predicate<String> isOnWire) {
    return changed.from <= story.changedAtMillis()
        && story.changedAtMillis() < changed.to
        && (urgency == 0 || urgencies().contains(story.urgency()))
        && (state == null
            ? story.state() != StoryState.SPIKED
                || (wire != WireFilter.ANY && wire != WireFilter.NONE)
                || isOnWire.test(story.id())
            : story.state() == state);
  }

  /// The values of the field `urgency` that are wanted, unless `urgency` is 0.
  List<String> urgencies() {
    return IntStream.rangeClosed(1, urgency).mapToObj(Integer::toString).toList();
  }
}
