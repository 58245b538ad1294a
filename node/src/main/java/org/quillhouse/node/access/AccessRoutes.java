package org.quillhouse.node.access;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.api.TextRenderer;
import org.quillhouse.node.config.ClusterSecret;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.TextHash;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.http.Conditions;
import org.quillhouse.node.http.Feature;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.http.Stalls;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.token.Tokens;
import org.quillhouse.sync.Embargoes;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.PrivateIds;
import org.quillhouse.sync.node.access.AccessLevel;
import org.quillhouse.sync.node.access.AccessList;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.node.access.UserAction;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.sync.node.feature.StoryReads;
import org.quillhouse.sync.node.feature.WriteQuota;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/// The routes that show and change who may use a story.
public final class AccessRoutes implements Feature {
  private static final String PATH = "/api/stories/{story}/access";
  private static final int MAX_NAMES = 200;

  /// Each record stays in the story for ever, and on every laptop that has it.
  private static final long MAX_RECORDS_WEIGHT = 1 << 20;

  private static final JsonMapper LENIENT =
      Json.MAPPER
          .rebuild()
          .disable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .build();

  private record Body(@Nullable Map<String, String> users, @Nullable Map<String, String> groups) {}

  /// @param yours what the lists let the caller do
  private record View(
      boolean restricted,
      Map<String, AccessLevel> users,
      Map<String, AccessLevel> groups,
      AccessLevel yours) {}

  private final Stalls stalls;
  private final CoreLoop core;
  private final StoryReads reads;
  private final AccessLists lists;
  private final ListingBarrier listings;
  private final AuditRoutes.SignOffsOf signOffs;
  private final WriteQuota quota;
  private final byte[] idKey;
  private final SecureRandom random = new SecureRandom();
  private final ConcurrencyLimit changes = new ConcurrencyLimit(64);

  public AccessRoutes(
      CoreLoop core,
      StoryReads reads,
      AccessLists lists,
      ListingBarrier listings,
      Stalls stalls,
      AuditRoutes.SignOffsOf signOffs,
      WriteQuota quota,
      ClusterSecret secret) {
    this.quota = quota;
    this.signOffs = signOffs;
    idKey = secret.keyFor("access records");
    this.stalls = stalls;
    this.core = core;
    this.reads = reads;
    this.lists = lists;
    this.listings = listings;
  }

  @Override
  public List<Route> routes() {
    return List.of(
        Route.get(PATH, UserAction.BROWSE, request -> view(request, request.access())),
        Route.put(PATH, UserAction.SHARE, changes.serving(it -> change(it, List.of(listIn(it))))),
        new Route(
            "DELETE", PATH, UserAction.SHARE, false, changes.serving(it -> change(it, List.of()))));
  }

  private ApiResponse change(ApiRequest request, List<AccessList> wanted)
      throws InterruptedException, CoreBusyException {
    String story = request.name("story");
    ReadResult<History> read = core.await(it -> reads.readHistoryFor(request.user(), story, it));
    History history = TextRenderer.contentOf(read).orElseGet(History::new);
    // The new record replaces only the very ones that allowed it.
    StoryAccess access = StoryAccess.in(story, history, lists.lastLossOf(story));
    request.checkTokenAgain().run();
    request.under(access).require(UserAction.SHARE);
    if (!access.isRestricted() && wanted.isEmpty()) {
      return view(request, access);
    }
    checkMayChange(request, access, history);
    AccessRecord record = recordFor(wanted, access, request);
    if (!access.standing().contains(record)) {
      charge(request.user(), record);
    }
    lists.add(story, record);
    if (!wanted.isEmpty()) {
      long inForceAtMillis = core.nowMillis() + AccessRecord.IN_FORCE_MILLIS;
      listings.await(story, record.id());
      Thread.sleep(Math.max(0, inForceAtMillis - core.nowMillis()));
    }
    // A caller who is not on the present list is shown their own, and no later one.
    StoryAccess present = lists.current(story);
    return view(
        request,
        request.under(present).may(UserAction.BROWSE)
            ? present
            : StoryAccess.of(story, List.of(record), record.stamp()));
  }

  /// It is stored twice: in the story, and beside it.
  private void charge(String user, AccessRecord record)
      throws InterruptedException, CoreBusyException {
    long bytes = 2L * record.asEdit().weight();
    Optional<String> refusal = core.ask(() -> quota.charge(user, bytes));
    if (refusal.isPresent()) {
      throw HttpProblem.notNow("Not now, because " + refusal.get() + ".");
    }
  }

  /// A repeated request finishes the first one's work, and makes no new record. One that names the
  /// present list is no repeat. It always changes the tag, so that no earlier request can follow
  /// it.
  private AccessRecord recordFor(List<AccessList> wanted, StoryAccess access, ApiRequest request) {
    List<AccessRecord> standing = access.standing();
    Conditions conditions = Conditions.of(request);
    boolean namesTheList = conditions.ifMatch().contains(tagOf(access));
    if (!namesTheList
        && !standing.isEmpty()
        && !access.isClosed()
        && (!conditions.ifMatch().isEmpty() || wasMadeHere(standing.getFirst(), request))
        && standing.stream()
            .allMatch(it -> it.by().equals(request.user()) && it.lists().equals(wanted))) {
      return standing.getFirst();
    }
    if (conditions.failsIfMatch(tagOf(access))) {
      throw new HttpProblem(412, "The list has been changed meanwhile. Look at it again.");
    } else if (!namesTheList && (access.isClosed() || !onlyTightens(wanted, access, request))) {
      throw new HttpProblem(
          428, "This gives somebody more access. GET the list, and send its ETag in If-Match.");
    } else if (!standing.isEmpty() && !namesTheList) {
      stalls.refuseIfHeldUp(request);
    }
    long id = AccessRecord.idOf(hashOf(request, tagOf(access), wanted), random.nextLong());
    return access.next(id, request.user(), core.epochMillis(), wanted);
  }

  /// A restored record may have a lost successor, which a removal that is repeated must overrule.
  private boolean wasMadeHere(AccessRecord record, ApiRequest request) {
    return AccessRecord.requestOf(record.id())
        == AccessRecord.requestOf(hashOf(request, tagOf(record.replaces()), record.lists()));
  }

  private long hashOf(ApiRequest request, String tag, List<AccessList> wanted) {
    byte[] asked =
        Json.MAPPER.writeValueAsBytes(
            List.of(
                request.name("story"),
                request.user(),
                tag,
                wanted,
                lists.lastLossOf(request.name("story"))));
    return ByteBuffer.wrap(ClusterSecret.hmac(idKey, asked)).getLong();
  }

  private static boolean onlyTightens(
      List<AccessList> wanted, StoryAccess access, ApiRequest request) {
    return !access.isRestricted()
        || (!wanted.isEmpty() && shownList(request, access).includes(wanted.getFirst()));
  }

  /// It must not give the records' ids away, since after a restore those admit a laptop.
  private static String tagOf(StoryAccess access) {
    return tagOf(access.standing().stream().map(AccessRecord::id).toList());
  }

  private static String tagOf(List<Long> ids) {
    return '"'
        + TextHash.sha256(ids.stream().map(AccessRecord::requestOf).distinct().toList().toString())
        + '"';
  }

  private void checkMayChange(ApiRequest request, StoryAccess access, History history)
      throws InterruptedException, CoreBusyException {
    if (!access.isRestricted()
        && !request.may(UserAction.SIGN_OFF)
        && !isCallersAlone(request, history)) {
      throw new HttpProblem(
          403,
          "Somebody else has written in this story or signed it off, so only an editor may restrict it.");
    }
    long weight =
        history.signOffs().stream().filter(AccessRecord::isOne).mapToLong(Edit::weight).sum();
    if (weight > MAX_RECORDS_WEIGHT && !request.may(UserAction.ADMINISTER)) {
      throw new HttpProblem(
          403, "This story's list has changed so often that only an admin may change it.");
    }
  }

  private boolean isCallersAlone(ApiRequest request, History history)
      throws InterruptedException, CoreBusyException {

    return Stream.concat(
            history.version().counts().keySet().stream()
                .map(Author::user)
                .filter(it -> !it.equals(Names.ACCESS_USER) && !it.equals(Embargoes.NOTE_USER)),
            signOffs.story(request.name("story")).stream().map(AuditEntry::user))
        .allMatch(request.user()::equals);
  }

  /// Lists that were set unaware of each other are shown by what they have in common.
  private static AccessList shownList(ApiRequest request, StoryAccess access) {
    boolean isOwner = access.ownerTag().equals(Optional.of(PrivateIds.ownerTagOf(request.user())));
    return isOwner
        ? new AccessList(Map.of(request.user(), AccessLevel.MANAGE), Map.of())
        : AccessList.commonTo(access.lists());
  }

  private static ApiResponse view(ApiRequest request, StoryAccess access) {
    AccessList shown = shownList(request, access);
    return ApiResponse.json(
            new View(
                access.isRestricted(),
                shown.users(),
                shown.groups(),
                access.levelOf(Objects.requireNonNull(request.pass()))))
        .with("ETag", tagOf(access));
  }

  private static AccessList listIn(ApiRequest request) {
    Body body = request.json(LENIENT, Body.class);
    var list = new AccessList(levelsIn(body.users), levelsIn(body.groups));
    int names = list.users().size() + list.groups().size();
    if (names == 0 || names > MAX_NAMES) {
      throw HttpProblem.badRequest(
          "A list has 1 to " + MAX_NAMES + " users and groups. DELETE opens the story.");
    }
    return list;
  }

  private static Map<String, AccessLevel> levelsIn(@Nullable Map<String, String> given) {
    var levels = new TreeMap<String, AccessLevel>();
    Objects.requireNonNullElse(given, Map.<String, String>of())
        .forEach((name, level) -> {
          if (!Tokens.isValidUser(name)) {
            throw HttpProblem.badRequest("A name is " + Tokens.USER_RULE + ".");
          }
          levels.put(
              name,
              switch (level) {
                case "read" -> AccessLevel.READ;
                case "write" -> AccessLevel.WRITE;
                case "manage" -> AccessLevel.MANAGE;
                case null, default ->
                    throw HttpProblem.badRequest("Each name has read, write or manage.");
              });
        });
    return levels;
  }
}
