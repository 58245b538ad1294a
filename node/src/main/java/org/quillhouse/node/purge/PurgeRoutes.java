package org.quillhouse.node.purge;

import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.access.AuditEntry;
import org.quillhouse.node.access.AuditRoutes;
import org.quillhouse.node.archive.ArchivedStories;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.archive.ArchivingSnapshot;
import org.quillhouse.node.archive.Purges;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.Feature;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.ledger.StatementStore;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.node.orders.AdminWriteQuorum;
import org.quillhouse.node.signoff.SignOffRoutes;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.access.UserAction;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/// What `quillhouse purge` and the follower ask of a node.
///
/// @param keptStores names the damaged stores that this node has set aside, or is empty
public record PurgeRoutes(
    ArchivedStories archived,
    AdminWriteQuorum quorum,
    SignOffRoutes signOffs,
    StatementStore statements,
    PurgeSweeper sweeper,
    Supplier<String> keptStores,
    InstantSource clock)
    implements Feature {
  /// Takes a [Subject], and gives its [Plan].
  public static final String PATH = "/api/purge";

  /// Takes a [Subject], and gives the [Plan] or the reason against it. It changes nothing.
  public static final String PLAN = PATH + "/plan";

  /// Takes a [Subject], and gives this node's [Progress].
  public static final String PROGRESS = PATH + "/progress";

  /// Takes a [Subject] whose words the follower's folder no longer has.
  public static final String FOLLOWED = PATH + "/followed";

  /// Takes an [AuditPage] of a story that is about to be purged.
  public static final String AUDIT = PATH + "/audit";

  /// Takes [Recorded] orders, and gives them again.
  public static final String REPEAT = PATH + "/repeat";

  private static final int MOST_NAMED = 10;

  /// A [Succession] is written with members that follow from the others.
  private static final JsonMapper AS_LISTED =
      Json.MAPPER.rebuild().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES).build();

  public record Subject(String story) {}

  /// Orders from an operator's folder, which a rebuild may be about to lose.
  ///
  /// @param purges each story, with the first of its line
  public record Recorded(List<Succession> archivings, Map<String, String> purges) {}

  /// @param audit some of the lines of the story's audit that come from its edits
  public record AuditPage(String story, List<AuditEntry> audit) {}

  /// @param origin the first story of its line
  /// @param successor the story that people now write in
  /// @param closed the line's other stories
  public record Plan(String origin, String successor, List<String> closed, boolean isOrdered) {}

  /// @param obstacle what this node still has to do or needs, or nothing once its files are clean
  public record Progress(String obstacle, boolean isErasing, boolean isFollowed) {}

  @Override
  public List<Route> routes() {
    return List.of(
        Route.post(PATH, UserAction.ADMINISTER, this::purge),
        Route.post(REPEAT, UserAction.ADMINISTER, this::repeat),
        Route.post(AUDIT, UserAction.ADMINISTER, this::keepAudit),
        Route.query(PLAN, UserAction.ADMINISTER, it -> ApiResponse.json(planFor(subjectOf(it)))),
        Route.query(
            PROGRESS, UserAction.ADMINISTER, it -> ApiResponse.json(progressOf(subjectOf(it)))),
        Route.post(FOLLOWED, UserAction.ADMINISTER, this::noteFollowed));
  }

  private ApiResponse purge(ApiRequest request) throws InterruptedException, CoreBusyException {
    String story = subjectOf(request);
    Plan plan = planFor(story);
    if (!plan.isOrdered()) {
      var line = new AuditEntry(clock.instant(), request.user(), "purge", "");
      AuditRoutes.keep(statements, story, List.of(line));
    }
    quorum.spreadInReach(Purges.order(story, plan.origin()));
    return ApiResponse.json(plan);
  }

  /// It reads no story, since their shards may be waiting for that rebuild.
  private ApiResponse repeat(ApiRequest request) throws InterruptedException, CoreBusyException {
    Recorded recorded = request.json(AS_LISTED, Recorded.class);
    if (recorded.purges() == null
        || recorded.archivings() == null
        || !recorded.archivings().stream().allMatch(this::isPast)) {
      throw HttpProblem.badRequest("This needs purges, and whole archivings that are past.");
    }
    var orders = new HashMap<String, GossipMap.Entry>();
    for (Succession archiving : recorded.archivings()) {
      archiving.asOrder().forEach((key, entry) -> orders.merge(key, entry, GossipMap::later));
    }
    recorded
        .purges()
        .forEach((story, origin) -> orders.putAll(Purges.order(checked(story), checked(origin))));
    quorum.spreadInReach(orders);
    return ApiResponse.json(Map.of());
  }

  private boolean isPast(@Nullable Succession it) {
    return it != null
        && Stream.of(
                it.story(),
                it.successor(),
                it.origin(),
                "".equals(it.replaces()) ? it.story() : it.replaces())
            .allMatch(id -> id != null && Names.isValid(id))
        && !it.story().equals(it.successor())
        && it.epochSeconds() >= 0
        && it.epochSeconds() <= clock.instant().getEpochSecond() + 1;
  }

  private ApiResponse keepAudit(ApiRequest request) throws InterruptedException, CoreBusyException {
    AuditPage page = request.json(AuditPage.class);
    String story = checked(page.story());
    if (page.audit() == null || !page.audit().stream().allMatch(PurgeRoutes::isWhole)) {
      throw HttpProblem.badRequest("`audit` is a list of whole lines.");
    }
    planFor(story);
    AuditRoutes.keep(statements, story, page.audit());
    return ApiResponse.json(Map.of());
  }

  /// Nobody can sign an archived story's words, so what this finds stays true.
  private Plan planFor(String story) throws InterruptedException, CoreBusyException {
    // Each node confirms an order with all the orders that it has.
    quorum.spreadInReach(Map.of());
    ArchivingSnapshot now = archived.snapshot();
    String origin = now.originOf(story);
    List<String> closed =
        now.around(Shards.positionOf(story)).stream()
            .filter(it -> it.origin().equals(origin))
            .map(ArchivedStories.Succession::story)
            .toList();
    var plan = new Plan(origin, now.latestOf(story), closed, archived.isPurged(story));
    if (plan.isOrdered()) {
      return plan;
    }
    if (archived.find(story).isEmpty()) {
      throw new HttpProblem(
          409, story + " is not archived. Take the words out of its text, and archive it first.");
    }
    if (archived.isUnfinished(plan.successor())) {
      throw new HttpProblem(
          409, "The archiving of " + story + " has not ended. Run `archive` again first.");
    }
    if (archived.orders().isHalfFull()) {
      throw new HttpProblem(409, "The nodes have no room to record another purge.");
    }
    List<String> standing = signOffs.itemsStandingOn(story);
    if (!standing.isEmpty()) {
      throw new HttpProblem(
          409,
          "Items of %s still stand. Kill each, or correct it from %s: %s%s"
              .formatted(
                  story,
                  plan.successor(),
                  String.join(", ", standing.subList(0, Math.min(MOST_NAMED, standing.size()))),
                  standing.size() > MOST_NAMED ? " and more" : ""));
    }
    return plan;
  }

  private Progress progressOf(String story) {
    boolean isErasing =
        archived.isPurged(story) && !sweeper.hasSwept(story) && sweeper.trouble().isEmpty();
    return new Progress(obstacleTo(story), isErasing, archived.purges().isFollowed(story));
  }

  private String obstacleTo(String story) {
    if (!archived.isPurged(story)) {
      return "it has not heard of the purge";
    } else if (!sweeper.hasSwept(story)) {
      return sweeper.trouble().isEmpty()
          ? "it is still erasing"
          : "it cannot erase: " + sweeper.trouble();
    }
    String kept = keptStores.get();
    return kept.isEmpty() ? "" : kept + ", which you must delete";
  }

  private ApiResponse noteFollowed(ApiRequest request)
      throws InterruptedException, CoreBusyException {
    String story = subjectOf(request);
    quorum.spreadInReach(Map.of());
    if (!archived.isPurged(story)) {
      throw new HttpProblem(409, story + " is not purged.");
    }
    quorum.spreadInReach(Purges.orderOnceFollowed(story));
    return ApiResponse.json(progressOf(story));
  }

  private static String subjectOf(ApiRequest request) {
    return checked(request.json(Subject.class).story());
  }

  private static String checked(@Nullable String story) {
    if (story == null || !Names.isValid(story)) {
      throw HttpProblem.badRequest("An id is " + Names.RULE + ".");
    }
    return story;
  }

  private static boolean isWhole(@Nullable AuditEntry line) {
    return line != null
        && line.at() != null
        && line.detail() != null
        && line.user() != null
        && line.action() != null;
  }
}
