package org.quillhouse.node.search;

import java.util.List;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.ClockCheck;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.topics.MediaTopics;
import org.quillhouse.sync.DeskFields;
import org.quillhouse.sync.node.access.UserAction;
import org.quillhouse.sync.node.feature.ClusterView;

/// The routes that list stories, and the one by which nodes ask each other for their parts.
record SearchRoutes(
    CoreLoop core,
    ClusterView node,
    SharedLists lists,
    LocalSearch localSearch,
    MediaTopics topics) {
  List<Route> routes() {
    return List.of(
        Route.get("/api/stories", UserAction.BROWSE, this::list),
        Route.get("/api/names", UserAction.BROWSE, this::names),
        Route.get("/api/ready", UserAction.BROWSE, new ReadyQueue(lists)::answer),
        Route.query(SharedLists.PART_PATH, UserAction.ADMINISTER, this::part));
  }

  private ApiResponse list(ApiRequest request) throws InterruptedException, CoreBusyException {
    ListRequest asked = ListRequest.of(request, topics, node.sharding().count());
    String desk = DeskFields.folded(request.query().getOrDefault("desk", List.of("")).getFirst());
    return lists.answerTo(asked, request, lists.newsFor(request, desk)).response();
  }

  private ApiResponse names(ApiRequest request) throws InterruptedException {
    return ApiResponse.json(SharedLists.await(localSearch.names(request.user())));
  }

  private ApiResponse part(ApiRequest request) throws InterruptedException {
    PartialResult.Request asked = request.json(PartialResult.Request.class);
    ClockCheck.await(core, node);
    return ApiResponse.json(
        SharedLists.await(localSearch.ask(asked, ListRequest.value(request, "for"))));
  }
}
