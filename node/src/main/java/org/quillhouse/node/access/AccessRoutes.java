package org.quillhouse.node.access;

import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.api.TextRenderer;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.http.Conditions;
import org.quillhouse.node.http.Feature;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.token.Tokens;
import org.quillhouse.sync.Embargoes;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.PrivateIds;
import org.quillhouse.sync.node.access.AccessLevel;
import org.quillhouse.sync.node.access.AccessList;
import org.quillhouse.sync.node.access.AccessPolicy;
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
      AccessLevel yours,
      boolean archived) {}

  private final CoreLoop core;
  private final StoryReads reads;
  private final AccessLists lists;
  private final ListingBarrier listings;
  private final AuditRoutes.SignOffsOf signOffs;
  private final WriteQuota quota;
  private final SecureRandom random = new SecureRandom();
  private final ConcurrencyLimit changes = new ConcurrencyLimit(64);

  public AccessRoutes(
      CoreLoop core,
      StoryReads reads,
      AccessLists lists,
      ListingBarrier listings,
      AuditRoutes.SignOffsOf signOffs,
      WriteQuota quota) {
    this.quota = quota;
    this.signOffs = signOffs;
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
    var asked = new ListWrite(request.user(), Conditions.of(request), wanted);
    ListChanges.Outcome outcome =
        lists.change(story, request.user(), it -> recordFor(asked, it, request));
    List<AccessRecord> records = outcome.standing();
    if (outcome.made().isEmpty()) {
      // An earlier try may have ended before it had made the copy.
      for (AccessRecord record : records) {
        lists.add(story, record);
      }
    }
    if (!wanted.isEmpty()) {
      long inForceAtMillis = core.nowMillis() + AccessRecord.IN_FORCE_MILLIS;
      for (AccessRecord record : records) {
        listings.await(story, record.id());
      }
      Thread.sleep(Math.max(0, inForceAtMillis - core.nowMillis()));
    }
    // The tag must not vouch for a later list, nor the answer show it to a caller who is not on it.
    return view(request, StoryAccess.of(story, records, outcome.before().loss()));
  }

  private Optional<AccessRecord> recordFor(ListWrite asked, StoryAccess access, ApiRequest request)
      throws InterruptedException, CoreBusyException {
    // The new record replaces only the very ones that allowed it.
    request.checkTokenAgain().run();
    request.under(access).require(UserAction.SHARE);
    String story = request.name("story");
    ReadResult<History> read = core.await(it -> reads.readHistoryFor(request.user(), story, it));
    History history = TextRenderer.contentOf(read).orElseGet(History::new);
    if (!access.isRestricted() && !mayRestrict(request, history)) {
      if (asked.wanted().isEmpty()) {
        // No request of theirs can be on its way to restrict it.
        return Optional.empty();
      }
      throw new HttpProblem(
          403,
          "Somebody else has written in this story or signed it off, so only an editor may restrict it.");
    } else if (!asked.needsRecord(access, shownList(request, access))) {
      return Optional.empty();
    }
    checkHasRoom(request, history);
    AccessRecord record =
        access.next(random.nextLong(), request.user(), core.epochMillis(), asked.wanted());
    charge(request.user(), record);
    return Optional.of(record);
  }

  /// It is stored three times: in the ledger, in the story, and beside it.
  private void charge(String user, AccessRecord record)
      throws InterruptedException, CoreBusyException {
    long bytes = 3L * record.asEdit().weight();
    Optional<String> refusal = core.ask(() -> quota.charge(user, bytes));
    if (refusal.isPresent()) {
      throw HttpProblem.notNow("Not now, because " + refusal.get() + ".");
    }
  }

  private static void checkHasRoom(ApiRequest request, History history) {
    long weight =
        history.signOffs().stream().filter(AccessRecord::isOne).mapToLong(Edit::weight).sum();
    if (weight > MAX_RECORDS_WEIGHT && !request.may(UserAction.ADMINISTER)) {
      throw new HttpProblem(
          403, "This story's list has changed so often that only an admin may change it.");
    }
  }

  private boolean mayRestrict(ApiRequest request, History history)
      throws InterruptedException, CoreBusyException {

    return request.may(UserAction.SIGN_OFF)
        || Stream.concat(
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
    var pass = Objects.requireNonNull(request.pass());
    return ApiResponse.json(
            new View(
                access.isRestricted(),
                shown.users(),
                shown.groups(),
                access.levelOf(pass),
                request.policy().decide(pass, UserAction.FIND, request.name("story"))
                    instanceof AccessPolicy.Archived))
        .with("ETag", ListWrite.tagOf(access));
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
