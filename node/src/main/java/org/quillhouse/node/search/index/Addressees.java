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
import org.quillhouse.node.search.index.Addressee.Reason;
import org.quillhouse.sync.DeskFields;
import org.quillhouse.sync.StoryState;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/// Works out who a story's open comments and returned copy are for: those who are mentioned in a
/// thread that is not resolved, those who have been answered there, and those whose hand-in
/// somebody else has taken back, with no other change of the state since. Edits may come in any
/// order, and more than once.
final class Addressees {
  private static final String COMMENT = "{\"comment\":";
  private static final String PART = COMMENT + "\"part\"";
  private static final String COPY = COMMENT + "\"copy\"";

  private static final int MAX_COMMENTS = 10_000;
  private static final int MAX_USERS = 10_000;

  /// An id is two numbers and a user's name. What is longer names no comment, and is not kept.
  private static final int MAX_ID_CHARS = 64 + Author.MAX_USER_BYTES;

  /// Of possible names, in all of a story. A mention gives about twenty.
  private static final int MAX_MENTIONS = 200_000;

  /// @param seen how many replies its writer had seen, or -1 if it began the thread
  private record Comment(String writer, int seen, long atMillis, List<List<String>> mentioned) {}

  private static final class Conversation {
    /// By their ids. The first has the thread's.
    final Map<String, Comment> comments = new HashMap<>();

    /// By the id of the wording that was resolved, which for a comment is the thread's. An
    /// acceptance counts as having seen all replies.
    final Map<String, Integer> resolvedWithReplies = new HashMap<>();

    /// A suggestion's latest, or else the thread's id.
    String wording;

    long revision;
    boolean isEmpty;
    boolean isSuggestion;

    Conversation(String id) {
      wording = id;
    }

    boolean isOpen() {
      boolean isSettled =
          isEmpty && (comments.size() <= 1 || resolvedWithReplies.containsValue(Integer.MAX_VALUE));
      return !comments.isEmpty()
          && !isSettled
          && resolvedWithReplies.getOrDefault(wording, -1) < comments.size() - 1;
    }
  }

  private final Map<String, Conversation> threads = new HashMap<>();
  private int comments;
  private int mentions;

  void add(Edit edit) {
    if (edit instanceof Edit.Annotation annotation
        && annotation.body().startsWith(COMMENT)
        && !annotation.body().startsWith(PART)
        && !annotation.body().startsWith(COPY)
        && comments++ < MAX_COMMENTS) {
      try {
        addComment(annotation, Json.MAPPER.readTree(annotation.body()));
      } catch (JacksonException _) {
        // Anybody may write anything in an annotation, and the page passes over it too.
      }
    }
  }

  /// @param stateChanges those of the field `state`, with the latest last
  Set<Addressee> all(List<Edit.Field> stateChanges) {
    var users = new LinkedHashSet<Addressee>();
    stateChanges.reversed().stream()
        .takeWhile(it -> StoryState.userTakenBackBy(it).isPresent())
        .flatMap(change ->
            StoryState.userTakenBackBy(change)
                .filter(it -> !it.equals(change.author().user()))
                .stream())
        .limit(MAX_USERS)
        .map(it -> Addressee.exactly(it, Reason.RETURNED))
        .forEach(users::add);
    for (Conversation thread : threads.values()) {
      if (thread.isOpen() && users.size() < MAX_USERS) {
        String last =
            Collections.max(
                    thread.comments.values(),
                    Comparator.comparingInt(Comment::seen).thenComparingLong(Comment::atMillis))
                .writer;
        thread.comments.values().stream()
            .flatMap(it ->
                Stream.concat(
                    unanswered(List.of(it.writer), last, Reason.ANSWERED),
                    it.mentioned.stream()
                        .flatMap(names -> unanswered(names, last, Reason.MENTIONED))))
            .limit(MAX_USERS)
            .forEach(users::add);
      }
    }
    return users;
  }

  /// Of the names that one mention may mean, the shortest first, those that `last` has not answered
  /// for. If it may mean `last`, it means no shorter name, but it may still mean a longer one.
  private static Stream<Addressee> unanswered(List<String> names, String last, Reason reason) {
    int own = names.stream().map(DeskFields::folded).toList().lastIndexOf(DeskFields.folded(last));
    return names.stream().skip(own + 1).map(it -> new Addressee(it, names.getLast(), reason));
  }

  private void addComment(Edit.Annotation annotation, JsonNode json) {
    String id = StoryState.idOf(annotation);
    String threadId = textOf(json, "thread", id);
    if (Math.max(threadId.length(), textOf(json, "wording", "").length()) > MAX_ID_CHARS) {
      return;
    }
    boolean isKnown = threads.containsKey(threadId);
    Conversation thread = threads.computeIfAbsent(threadId, Conversation::new);
    String kind = textOf(json, "comment", "");
    // The comment that began it may have been forgotten. Its id ends with its writer.
    String starter = threadId.replaceFirst("^[^:]*:[^:]*:", "");
    if (kind.equals("accept") || kind.equals("resolve")) {
      int seen = kind.equals("accept") ? Integer.MAX_VALUE : json.path("seen").intValue(0);
      thread.resolvedWithReplies.merge(textOf(json, "wording", threadId), seen, Math::max);
    } else if (kind.equals("wording")) {
      // Each suggested key writes one, which must not fill the limit.
      comments -= isKnown ? 1 : 0;
      long revision = json.path("revision").longValue(0);
      if (annotation.author().user().equals(starter) && revision >= thread.revision) {
        thread.wording = id;
        thread.revision = revision;
        thread.isEmpty = json.path("parts").isEmpty();
      }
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
      thread.comments.putIfAbsent(threadId, new Comment(starter, -1, 0, List.of()));
      thread.isSuggestion |= id.equals(threadId) && json.has("from");
    }
    // Until release 0.3, each suggested key withdrew one suggestion and made the next.
    if (thread.isSuggestion
        && thread.resolvedWithReplies.getOrDefault(threadId, -1) == 0
        && thread.comments.size() == 1) {
      threads.remove(threadId);
      comments -= 2;
    }
  }

  private static String textOf(JsonNode json, String name, String otherwise) {
    return json.path(name).isString() ? json.path(name).stringValue() : otherwise;
  }
}
