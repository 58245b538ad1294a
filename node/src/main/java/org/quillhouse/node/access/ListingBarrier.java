package org.quillhouse.node.access;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.Feature;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.NodeClient;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.node.access.UserAction;
import org.quillhouse.sync.node.feature.ClusterView;

/// Waits until no list, search or count can go by a story's earlier access list.
///
/// A home checks each row and count against the lists on its own disk, and gives none from a shard
/// with which it has not caught up within `maxAge`. So it is enough that every node has the new
/// record on its disk and the shared answers have expired, or else that `maxAge` has passed.
///
/// @param sharedFor for how long an answer may be given again
public record ListingBarrier(
    CoreLoop core,
    ClusterView node,
    NodeClient others,
    AccessLists lists,
    Duration sharedFor,
    Duration maxAge)
    implements Feature {
  private static final String PATH = "/api/desk/has-list";

  private record Question(String story, long recordId) {}

  private record Answer(boolean isKnown) {}

  @Override
  public List<Route> routes() {
    return List.of(Route.query(PATH, UserAction.ADMINISTER, this::answer));
  }

  /// Call it once the record's copy is saved.
  void await(String story, long recordId) throws InterruptedException, CoreBusyException {
    long beganNanos = System.nanoTime();
    List<CompletableFuture<Boolean>> answers =
        core.ask(node::members).stream().map(it -> ask(it, new Question(story, recordId))).toList();
    Thread.sleep(
        answers.stream().allMatch(CompletableFuture::join)
            ? sharedFor
            : maxAge.minusNanos(System.nanoTime() - beganNanos));
  }

  private CompletableFuture<Boolean> ask(Member member, Question question) {
    return others
        .post(member, PATH, question, Answer.class)
        .thenApply(it -> it.filter(Answer::isKnown).isPresent())
        .completeOnTimeout(false, maxAge.minus(sharedFor).toMillis(), TimeUnit.MILLISECONDS);
  }

  private ApiResponse answer(ApiRequest request) throws InterruptedException, CoreBusyException {
    Question asked = request.json(Question.class);
    if (asked.story == null || !Names.isValid(asked.story)) {
      throw HttpProblem.badRequest("An id is " + Names.RULE + ".");
    }
    int shard = node.sharding().of(asked.story);
    boolean isStored =
        core.ask(node::shards).stream()
            .anyMatch(it -> it.placement().shard() == shard && it.stored());
    return ApiResponse.json(
        new Answer(!isStored || !lists.onThisDisk(asked.story).lacks(asked.recordId)));
  }
}
