package org.quillhouse.node.search.index;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.quillhouse.node.config.Json;
import org.quillhouse.sync.DeskFields;
import org.quillhouse.sync.StoryState;
import org.quillhouse.text.edit.Edit;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/// Works out who a story's open comments and returned copy are for: those who are mentioned in a
/// thread that is not resolved, those who have been answered there, and those whose hand-in
/// somebody else has taken back, with no other change of the state since. Edits may come in any
/// order, and more than once.
final class Addressees {
  private static final String COMMENT = "{\"comment\":";

  private static final int MAX_COMMENTS = 10_000;
  private static final int MAX_USERS = 10_000;

  /// Of possible names, in all of a story. A mention gives about twenty.
  private static final int MAX_MENTIONS = 200_000;

  /// @param seen how many replies its writer had seen, or -1 if it began the thread
  private record Comment(String writer, int seen, long atMillis, List<List<String>> mentioned) {}

  private static final class Conversation {
    /// By their ids. The first has the thread's.
    final Map<String, Comment> comments = new HashMap<>();

    int resolvedWithReplies = -1;
    boolean isSuggestion;
  }

  private final Map<String, Conversation> threads = new HashMap<>();
  private int comments;
  private int mentions;

  void add(Edit edit) {
    if (edit instanceof Edit.Annotation annotation
        && annotation.body().startsWith(COMMENT)
        && comments++ < MAX_COMMENTS) {
      try {
        addComment(annotation, Json.MAPPER.readTree(annotation.body()));
      } catch (JacksonException _) {
        // Anybody may write anything in an annotation, and the page passes over it too.
      }
    }
  }

  /// @param stateChanges those of the field `state`, with the latest last
  Set<String> users(List<Edit.Field> stateChanges) {
    var users = new LinkedHashSet<String>();
    stateChanges.reversed().stream()
        .takeWhile(it -> StoryState.userTakenBackBy(it).isPresent())
        .flatMap(change ->
            StoryState.userTakenBackBy(change)
                .filter(it -> !it.equals(change.author().user()))
                .stream())
        .limit(MAX_USERS)
        .forEach(users::add);
    for (Conversation thread : threads.values()) {
      if (thread.resolvedWithReplies < thread.comments.size() - 1 && users.size() < MAX_USERS) {
        String last =
            Collections.max(
                    thread.comments.values(),
                    Comparator.comparingInt(Comment::seen).thenComparingLong(Comment::atMillis))
                .writer;
        thread.comments.values().stream()
            .flatMap(it -> Stream.concat(Stream.of(List.of(it.writer)), it.mentioned.stream()))
            .filter(names ->
                names.stream().map(DeskFields::folded).noneMatch(DeskFields.folded(last)::equals))
            .flatMap(List::stream)
            .limit(MAX_USERS)
            .forEach(users::add);
      }
    }
    return users;
  }

  private void addComment(Edit.Annotation annotation, JsonNode json) {
    String id = StoryState.idOf(annotation);
    String threadId = textOf(json, "thread", id);
    Conversation thread = threads.computeIfAbsent(threadId, _ -> new Conversation());
    String kind = textOf(json, "comment", "");
    if (kind.equals("accept")) {
      thread.resolvedWithReplies = Integer.MAX_VALUE;
    } else if (kind.equals("resolve")) {
      thread.resolvedWithReplies =
          Math.max(thread.resolvedWithReplies, json.path("seen").intValue(0));
    } else {
      List<List<String>> mentioned =
          mentions < MAX_MENTIONS ? Mentions.in(textOf(json, "text", "")) : List.of();
      mentions += mentioned.stream().mapToInt(List::size).sum();
      thread.comments.put(
          id,
          new Comment(
              annotation.author().user(),
              json.has("thread") ? json.path("seen").intValue(0) : -1,
              json.path("at").longValue(0),
              mentioned));
      // The comment that began it may have been forgotten. Its id ends with its writer.
      String starter = threadId.replaceFirst("^[^:]*:[^:]*:", "");
      thread.comments.putIfAbsent(threadId, new Comment(starter, -1, 0, List.of()));
      thread.isSuggestion |= id.equals(threadId) && json.has("from");
    }
    // Each suggested key withdraws one suggestion and makes the next, which must not fill the
    // limit.
    if (thread.isSuggestion && thread.resolvedWithReplies == 0 && thread.comments.size() == 1) {
      threads.remove(threadId);
      comments -= 2;
    }
  }

  private static String textOf(JsonNode json, String name, String otherwise) {
    return json.path(name).isString() ? json.path(name).stringValue() : otherwise;
  }
}
