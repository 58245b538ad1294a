package org.quillhouse.node.search;

import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.search.index.Labels;
import org.quillhouse.node.search.index.ListOrder;
import org.quillhouse.node.search.index.SearchQuery;
import org.quillhouse.node.search.index.WireFilter;
import org.quillhouse.node.topics.MediaTopics;
import org.quillhouse.sync.StoryState;

/// The parameters of `GET /api/stories`.
///
/// @param query asks for one story more than the page has
/// @param sources the copies to ask
record ListRequest(SearchQuery query, ListSources sources) {
  private static final String DEFAULT_LIMIT = "50";

  /// @throws HttpProblem 400 for a value that cannot be understood
  static ListRequest of(ApiRequest request, MediaTopics topics, int shards)
      throws InterruptedException, CoreBusyException {
    try {
      ListOrder order =
          switch (value(request, "order")) {
            case "", "latest" -> ListOrder.LATEST;
            case "waiting" -> ListOrder.WAITING;
            default -> throw new IllegalArgumentException("The order is latest or waiting.");
          };
      Optional<ListCursor> cursor =
          given(request, "cursor").map(it -> ListCursor.parse(it, order, shards));
      int limit = Integer.parseInt(given(request, "limit").orElse(DEFAULT_LIMIT));
      if (limit < 1 || limit > SearchQuery.MAX_LIMIT) {
        throw new IllegalArgumentException("The limit is from 1 to " + SearchQuery.MAX_LIMIT + ".");
      }
      boolean mine = isOn(request, "mine");
      if (mine && given(request, "writer").isPresent()) {
        throw new IllegalArgumentException("Give mine or writer, not both.");
      }
      var query =
          new SearchQuery(
              value(request, "q"),
              mine ? request.user() : given(request, "writer").map(Labels::writer).orElse(""),
              stateNamed(value(request, "state")),
              Integer.parseInt(given(request, "urgency").orElse("0")),
              limit + 1,
              labelsIn(request, topics),
              new SearchQuery.Span(
                  given(request, "since").map(ListRequest::millisOf).orElse(Long.MIN_VALUE),
                  given(request, "before").map(ListRequest::millisOf).orElse(Long.MAX_VALUE)),
              order,
              cursor.map(ListCursor::after).orElse(null),
              isOn(request, "count"),
              null);
      return new ListRequest(
          query.onlyIf(wireNamed(value(request, "wire"))),
          cursor.map(ListCursor::sources).orElse(ListSources.ANY));
    } catch (NumberFormatException _) {
      throw HttpProblem.badRequest("The limit or the urgency is not a number.");
    } catch (DateTimeParseException | ArithmeticException _) {
      throw HttpProblem.badRequest(
          "A date is such as 2031-05-01, in UTC, or 2031-05-01T06:00:00Z.");
    } catch (IllegalArgumentException e) {
      throw HttpProblem.badRequest(String.valueOf(e.getMessage()));
    }
  }

  int pageSize() {
    return query.limit() - 1;
  }

  /// A filter that is given several times takes any of its values.
  private static List<List<String>> labelsIn(ApiRequest request, MediaTopics topics)
      throws InterruptedException, CoreBusyException {
    return Stream.of(
            values(request, "desk").stream().map(Labels::desk).toList(),
            values(request, "assignee").stream().map(Labels::assignee).toList(),
            values(request, "language").stream().map(Labels::language).toList(),
            topics.withNarrower(values(request, "subject")).stream().map(Labels::subject).toList(),
            isOn(request, "for-me") ? List.of(Labels.awaiting(request.user())) : List.<String>of())
        .filter(it -> !it.isEmpty())
        .toList();
  }

  private static long millisOf(String date) {
    return Instant.parse(date.contains("T") ? date : date + "T00:00:00Z").toEpochMilli();
  }

  private static @Nullable StoryState stateNamed(String name) {
    return switch (name) {
      case "" -> null;
      case "draft" -> StoryState.DRAFT;
      case "ready" -> StoryState.READY;
      case "spiked" -> StoryState.SPIKED;
      default -> throw new IllegalArgumentException("The state is draft, ready or spiked.");
    };
  }

  private static WireFilter wireNamed(String name) {
    if (!name.matches("|none|embargoed|released|held|killed")) {
      throw new IllegalArgumentException("wire is none, embargoed, released, held or killed.");
    }
    return name.isEmpty() ? WireFilter.ANY : WireFilter.valueOf(name.toUpperCase(Locale.ROOT));
  }

  private static boolean isOn(ApiRequest request, String name) {
    return given(request, name).isPresent() && request.isOn(name);
  }

  static String value(ApiRequest request, String name) {
    return given(request, name).orElse("");
  }

  private static Optional<String> given(ApiRequest request, String name) {
    if (values(request, name).size() > 1) {
      throw HttpProblem.badRequest("Give " + name + " only once.");
    }
    return values(request, name).stream().findFirst();
  }

  private static List<String> values(ApiRequest request, String name) {
    return request.query().getOrDefault(name, List.of()).stream()
        .filter(it -> !it.isEmpty())
        .toList();
  }
}
