package org.quillhouse.node.signoff;

import java.time.Instant;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.quillhouse.node.api.TextRenderer;
import org.quillhouse.node.archive.ArchivedStories;
import org.quillhouse.node.config.ClusterSecret;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.http.Feature;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.MeterSink;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.signoff.feed.Feed;
import org.quillhouse.node.signoff.feed.FeedCursor;
import org.quillhouse.node.signoff.feed.Ninjs;
import org.quillhouse.node.signoff.feed.SignOffRecord;
import org.quillhouse.node.signoff.feed.SignOffStore;
import org.quillhouse.node.signoff.feed.SignOffs;
import org.quillhouse.node.signoff.feed.SignedText;
import org.quillhouse.node.signoff.feed.SignedTextStore;
import org.quillhouse.node.token.ClockSkew;
import org.quillhouse.sync.UserRole;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.replica.HeapBudget;

/// The requests of editors and wire systems. Only a proof, a first attempt to sign words off, and a
/// request for words that were lost read the story's text. Each kind of request has its own
/// [ConcurrencyLimit], so that a kill never waits behind a long release, nor an urgent release
/// behind many readers of drafts.
public final class SignOffRoutes implements Feature {
  private static final String SIGN_OFFS = "/api/stories/{story}/sign-offs";

  /// Words up to this many characters are short: several times what a wire sends in one take.
  private static final int SHORT_CHARACTERS = 64 << 10;

  /// For the words joined, as a string, and as the bytes of the answer.
  private static final int BYTES_A_CHARACTER = 8;

  private final SignOffStore store;
  private final ArchivedStories archived;
  private final FeedAfterRebuilds feeds;
  private final CursorSignatures cursors;
  private final SignedTextStore textStore;
  private final InstantSource clock;
  private final TextRenderer renderer;
  private final HeapBudget heapBudget;
  private final SignOffLimit limit = SignOffLimit.forHeap(Runtime.getRuntime().maxMemory());
  private final ConcurrencyLimit signingWords = new ConcurrencyLimit(4);
  private final ConcurrencyLimit holdsAndKills = new ConcurrencyLimit(16);
  private final ConcurrencyLimit polls = new ConcurrencyLimit(32);
  private final ConcurrencyLimit lookUps = new ConcurrencyLimit(32);
  private final ConcurrencyLimit shortWords = new ConcurrencyLimit(32);
  private final ConcurrencyLimit longWords = new ConcurrencyLimit(2);
  private final ConcurrencyLimit lists = new ConcurrencyLimit(16);
  private final ConcurrencyLimit editorsLists = new ConcurrencyLimit(16);
  private final ConcurrencyLimit proofs = new ConcurrencyLimit(4);

  public SignOffRoutes(
      CoreLoop core,
      Node node,
      FeedAfterRebuilds feeds,
      TextRenderer renderer,
      ArchivedStories archived,
      ClusterSecret secret,
      InstantSource clock) {
    this.cursors = new CursorSignatures(secret);
    this.archived = archived;
    this.store = new CoreSignOffStore(core, node);
    this.feeds = feeds;
    this.textStore = new SignedTextStore(store);
    this.renderer = renderer;
    this.heapBudget = node.heapBudget();
    this.clock = clock;
  }

  @Override
  public List<Route> routes() {
    return List.of(
        Route.post(SIGN_OFFS, UserRole.EDITOR, this::sign),
        Route.get(SIGN_OFFS, UserRole.READER, this::list),
        Route.get(
            "/api/stories/{story}/proof",
            UserRole.READER,
            archived.guarding(proofs.serving(this::proof))),
        Route.get(
            SIGN_OFFS + "/{id}/text", UserRole.WIRE, item((_, text) -> ApiResponse.text(text))),
        Route.get(
            SIGN_OFFS + "/{id}/ninjs",
            UserRole.WIRE,
            item((signOff, text) -> ApiResponse.json(Ninjs.of(signOff, text)))),
        Route.get("/api/wire", UserRole.WIRE, polls.serving(this::poll)));
  }

  @Override
  public void addMeters(MeterSink meters) {
    meters.add("wire_requests", "For sign-offs and the feed, under way or waiting", this::requests);
  }

  /// Under way or waiting. Any thread may ask.
  private int requests() {
    return Stream.of(
            signingWords,
            holdsAndKills,
            polls,
            lookUps,
            shortWords,
            longWords,
            lists,
            editorsLists,
            proofs)
        .mapToInt(ConcurrencyLimit::inFlight)
        .sum();
  }

  private ApiResponse sign(ApiRequest request) throws InterruptedException, CoreBusyException {
    SignOffRequest signOffRequest = SignOffRequest.parse(request.body());
    boolean isHoldOrKill = signOffRequest.wordsToProve() == null;
    ConcurrencyLimit concurrencyLimit = isHoldOrKill ? holdsAndKills : signingWords;
    return concurrencyLimit.serve(
        request, () -> feed().serve(isHoldOrKill, () -> sign(signOffRequest, request)));
  }

  private ApiResponse sign(SignOffRequest signOffRequest, ApiRequest request)
      throws InterruptedException, CoreBusyException {
    String draft = request.name("story");
    String user = request.user();
    SignOffs signOffs = signOffsOf(draft);
    String story = archived.originOf(draft);
    request.checkTokenAgain().run();
    Optional<SignOffRecord> earlierAttempt =
        signOffs.findFirst(it -> signOffRequest.made(it, user, signOffs));
    if (earlierAttempt.isPresent()) {
      // Its node may have died before it could tell anybody.
      store.announce(archived.latestOf(story));
      return ApiResponse.json(signOffs.summaryOf(earlierAttempt.get()));
    }
    SignOffRecord signOff =
        SignOffAttempts.inLine(store, feed(), story, draft, user, signOffRequest)
            .admit(clock.instant(), () -> prepare(signOffRequest, request, story, signOffs));
    feed().publish(signOff);
    if (archived.find(story).isPresent()) {
      store.announce(archived.latestOf(story));
    }
    return ApiResponse.json(feed().signOffsOf(story).summaryOf(signOff));
  }

  /// Makes all the checks but that of `signedAt`, and saves the words.
  private SignOffRecord prepare(
      SignOffRequest signOffRequest, ApiRequest request, String story, SignOffs signOffs)
      throws InterruptedException, CoreBusyException {
    String draft = request.name("story");
    String user = request.user();
    limit.check(signOffRequest, user, signOffs, clock.instant());
    SignedText words = signOffRequest.wordsToProve();
    if (words != null) {
      archived.refuseIfArchived(draft);
    }
    VersionedText.Range proof =
        words == null
            ? null
            : renderer
                .saved(
                    user,
                    draft,
                    saved -> VersionedText.of(words, saved, heapBudget.mostTextBytes()))
                .orElseThrow(VersionedText::notSaved);
    SignOffRecord signOff = signOffRequest.check(story, user, signOffs, proof, clock.instant());
    if (signOffs.isCancelled(signOff.id())) {
      // Two bodies can make one sign-off, as when only one spells out its revision.
      throw new HttpProblem(422, "This sign-off has been refused. Sign again with a new signedAt.");
    }
    feed().checkRoom(signOff);
    if (words != null && proof != null) {
      // A valid hold or kill is never held up by this limit.
      // The record, with its fields and reason, is kept in its story and in the feed log.
      store.chargeStory(user, proof.text().length() + 2 * signOff.encode().length());
      textStore.put(story, words, proof.text());
      request.checkTokenAgain().run();
    }
    return signOff;
  }

  /// A story that carries an archived one on shares its sign-offs, so that it can update or kill
  /// them.
  private SignOffs signOffsOf(String story) throws InterruptedException, CoreBusyException {
    String origin = archived.originOf(story);
    SignOffs signOffs = feed().signOffsOf(origin);
    // A node that was away may have heard of the archiving only in the course of that read.
    return origin.equals(archived.originOf(story)) ? signOffs : signOffsOf(story);
  }

  /// An editor looks at the list before every kill, so must not wait behind those who only watch.
  private ApiResponse list(ApiRequest request) throws InterruptedException, CoreBusyException {
    String after = request.query().getOrDefault("after", List.of("")).getFirst();
    boolean isEditor = request.hasRole(UserRole.EDITOR);
    ConcurrencyLimit concurrencyLimit = isEditor ? editorsLists : lists;
    ConcurrencyLimit.Work<ApiResponse> listing =
        () ->
            ApiResponse.json(
                SignOffListing.of(signOffsOf(request.name("story")), after, clock.instant()));
    return concurrencyLimit.serve(request, () -> feed().serve(isEditor, listing));
  }

  private ApiResponse proof(ApiRequest request) throws InterruptedException, CoreBusyException {
    return renderer
        .saved(
            request.user(),
            request.name("story"),
            it -> VersionedText.whole(request.user(), it, renderer.answers()))
        .orElseThrow(() -> HttpProblem.notFound("There is no such story."));
  }

  private ApiResponse poll(ApiRequest request) throws InterruptedException, CoreBusyException {
    Instant now = clock.instant();
    String given = request.query().getOrDefault("cursor", List.of("")).getFirst();
    FeedAfterRebuilds.Current current = feeds.current();
    FeedCursor cursor =
        switch (given) {
          case "" -> Feed.beginning(now);
          case "recent" -> current.feed().recent(now);
          default -> feeds.resume(cursors.check(given), current);
        };
    Feed.Page page = current.feed().after(cursor, now);
    return ApiResponse.json(
        new Feed.Page(
            page.items(),
            cursors.sign(page.cursor(), current.rebuild()),
            page.more(),
            page.delayed()));
  }

  /// Answers with one sign-off and its words, in the given `form`.
  private Route.Handler item(BiFunction<SignOffRecord, String, ApiResponse> form) {
    return request -> {
      SignOffRecord signOff = lookUps.serve(request, () -> feed().serve(() -> signOffFor(request)));
      SignedText words = signOff.words();
      if (words == null || words.length() == 0) {
        return form.apply(signOff, "");
      }
      ConcurrencyLimit.Work<ApiResponse> answer =
          () ->
              form.apply(
                  signOff,
                  textStore.get(
                      signOff.story(),
                      words,
                      () -> inDrafts(request.user(), signOff.story(), words)));
      return words.length() <= SHORT_CHARACTERS
          ? shortWords.serve(request, answer)
          : longWords.serve(
              request, () -> borrowing((long) BYTES_A_CHARACTER * words.length(), answer));
    };
  }

  /// Looks for lost words in `origin` and in the stories that have carried it on.
  private Optional<String> inDrafts(String user, String origin, SignedText words)
      throws InterruptedException, CoreBusyException {
    var passed = new HashSet<String>();
    for (String draft = origin; passed.add(draft); ) {
      Optional<ArchivedStories.Succession> succession = archived.find(draft);
      try {
        Optional<String> text =
            renderer.saved(
                user, draft, saved -> VersionedText.of(words, saved, Long.MAX_VALUE).text());
        if (text.isPresent()) {
          return text;
        }
      } catch (HttpProblem problem) {
        // An archived story may never load again, so a customer must not wait for it.
        if (problem.status() == 503 && succession.isEmpty()) {
          throw problem;
        }
      }
      draft = succession.map(ArchivedStories.Succession::successor).orElse(draft);
    }
    return Optional.empty();
  }

  private Feed feed() {
    return feeds.current().feed();
  }

  private ApiResponse borrowing(long bytes, ConcurrencyLimit.Work<ApiResponse> work)
      throws InterruptedException, CoreBusyException {
    if (!heapBudget.tryBorrow(bytes)) {
      throw HttpProblem.notNow("This node is short of memory.");
    }
    try {
      return work.run();
    } finally {
      heapBudget.giveBack(bytes);
    }
  }

  /// Anybody below an editor gets only what the feed lists.
  private SignOffRecord signOffFor(ApiRequest request)
      throws InterruptedException, CoreBusyException {
    SignOffs signOffs = signOffsOf(request.name("story"));
    SignOffRecord signOff =
        signOffs
            .find(request.name("id"))
            .orElseThrow(() -> HttpProblem.notFound("There is no such sign-off."));
    if (Objects.requireNonNull(request.pass()).role().includes(UserRole.EDITOR)) {
      return signOff;
    }
    String id = request.name("id");
    if (signOffs.isWithdrawn(id)) {
      throw withdrawn();
    }
    Instant now = clock.instant();
    if (signOff.isEmbargoedAt(now.plus(ClockSkew.DIFFER_BY_AT_MOST))) {
      throw new HttpProblem(403, "This is under embargo.");
    } else if (signOff.isEmbargoedAt(now)) {
      // A node whose clock is ahead may have listed it in the feed already.
      Thread.sleep(ClockSkew.DIFFER_BY_AT_MOST);
      return signOffFor(request);
    }
    if (!feed().letOut(signOff.story(), signOffs, List.of(id), now).isOut(id)) {
      throw withdrawn();
    }
    return signOff;
  }

  private static HttpProblem withdrawn() {
    return new HttpProblem(410, "This sign-off was withdrawn while under embargo.");
  }
}
