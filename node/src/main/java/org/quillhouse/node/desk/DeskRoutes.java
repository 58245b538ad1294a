package org.quillhouse.node.desk;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.quillhouse.node.archive.ArchivedStories;
import org.quillhouse.node.http.NodeClient;
import org.quillhouse.node.http.Problem;
import org.quillhouse.node.http.Request;
import org.quillhouse.node.http.Response;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Role;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.ShardStatus;
import org.quillhouse.sync.quota.Quota;

/// `GET /api/stories`, and the request by which nodes ask each other for their parts of it.
final class DeskRoutes {
  private static final String PART_PATH = "/api/desk/part";
  private static final int MAX_CANVASSES = 64;
  private static final String DEFAULT_LIMIT = "50";

  private record Outlook(List<Member> inReach, List<ShardStatus> shards) {}

  private final Member self;
  private final CoreLoop core;
  private final Node node;
  private final Catalogue catalogue;
  private final NodeClient others;
  private final ArchivedStories archived;
  private final Quota canvasses = new Quota(MAX_CANVASSES);
  private final SharedAnswers<Question, Response> shared = new SharedAnswers<>();

  DeskRoutes(
      Member self,
      CoreLoop core,
      Node node,
      Catalogue catalogue,
      NodeClient others,
      ArchivedStories archived) {
    this.archived = archived;
    this.self = self;
    this.core = core;
    this.node = node;
    this.catalogue = catalogue;
    this.others = others;
  }

  List<Route> routes() {
    return List.of(
        Route.get("/api/stories", Role.READER, this::list),
        Route.post(PART_PATH, Role.ADMIN, this::part));
  }

  int underWay() {
    return (int) canvasses.used();
  }

  private Response list(Request request) throws InterruptedException {
    boolean mine = parameter(request, "mine", "false").equals("true");
    Question question;
    try {
      question =
          new Question(
              parameter(request, "q", ""),
              mine ? Objects.requireNonNull(request.pass()).user() : "",
              Integer.parseInt(parameter(request, "limit", DEFAULT_LIMIT)));
    } catch (NumberFormatException _) {
      throw Problem.badRequest("The limit is not a number.");
    } catch (IllegalArgumentException e) {
      throw Problem.badRequest(String.valueOf(e.getMessage()));
    }
    // Refused here, or others who ask the same would be given this user's refusal.
    String user = request.user();
    if (canvasses.heldBy(user) > 0 && !canvasses.hasRoom(user, 1)) {
      throw Problem.notNow("This user has too many searches under way.");
    }
    return await(shared.get(question, () -> begin(question, user)));
  }

  private Response part(Request request) throws InterruptedException {
    Part.Request asked = request.json(Part.Request.class);
    return Response.json(await(catalogue.ask(asked)));
  }

  private CompletableFuture<Response> begin(Question question, String user) {
    if (!canvasses.tryTake(user, 1)) {
      return CompletableFuture.failedFuture(Problem.notNow("This node has too many searches."));
    }
    return CompletableFuture.supplyAsync(
            () -> Response.json(canvass(question)), Thread::startVirtualThread)
        .whenComplete((_, _) -> canvasses.giveBack(user, 1));
  }

  private Listing canvass(Question question) {
    try {
      Outlook outlook = core.ask(this::outlook);
      List<ShardStatus> shards = outlook.shards();
      if (shards.size() < Shards.COUNT) {
        throw Problem.notNow("This node is starting.");
      }
      var placements = shards.stream().map(ShardStatus::placement).toList();
      Listing all = new Canvass(question, self, outlook.inReach(), placements, this::ask).run();
      return new Listing(
          all.stories().stream().filter(it -> archived.find(it.id()).isEmpty()).toList(),
          all.partial());
    } catch (CoreBusyException | InterruptedException _) {
      throw Problem.notNow("This node is too busy to answer.");
    }
  }

  private Outlook outlook() {
    return new Outlook(
        node.members().stream().filter(it -> node.isReachable(it.name())).toList(), node.shards());
  }

  private CompletableFuture<Part> ask(Member home, Part.Request request) {
    return home.name().equals(self.name())
        ? catalogue.ask(request)
        : others
            .post(home, PART_PATH, request, Part.class)
            .thenApply(part -> part.orElse(Part.NOTHING));
  }

  private static <T> T await(CompletableFuture<T> answer) throws InterruptedException {
    try {
      return answer.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof Problem problem ? problem : new CompletionException(e);
    }
  }

  private static String parameter(Request request, String name, String otherwise) {
    return request.query().getOrDefault(name, List.of(otherwise)).getFirst();
  }
}
