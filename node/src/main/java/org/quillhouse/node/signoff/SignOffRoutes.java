package org.quillhouse.node.signoff;

import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.quillhouse.node.access.AccessLists;
import org.quillhouse.node.access.AuditEntry;
import org.quillhouse.node.api.TextRenderer;
import org.quillhouse.node.archive.ArchivedStories;
import org.quillhouse.node.config.Heap;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.BodyLimits;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.http.EmbargoClock;
import org.quillhouse.node.http.Feature;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.MeterSink;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.node.put.WriteCounts;
import org.quillhouse.node.signoff.customer.Customers;
import org.quillhouse.node.signoff.feed.Publisher;
import org.quillhouse.node.signoff.feed.Readership;
import org.quillhouse.node.signoff.feed.SignedTextStore;
import org.quillhouse.node.signoff.item.Fate;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.node.signoff.item.SignOffSummary;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.node.signoff.item.SignedText;
import org.quillhouse.node.signoff.item.StandInHold;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.node.access.UserAction;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.text.edit.Edit;

/// The requests of editors and wire systems. Only a proof, a first attempt to sign words off, and a
/// request for words that were lost read the story's text. Each kind of request has its own
/// [ConcurrencyLimit], so that a kill never waits behind a long release, nor an urgent release
/// behind many readers of drafts.
public final class SignOffRoutes implements Feature {
  /// The switch by which a deliverer fetches a hold or a kill [bare][SignOffRecord#bare].
  public static final String BARE = "bare";

  /// Only its writer's clock says when a story was begun.
  private static final Duration LAPTOPS_ARE_AHEAD_BY_AT_MOST = Duration.ofMinutes(5);

  private static final String SIGN_OFFS = "/api/stories/{story}/sign-offs";

  /// A list of more characters than this is made one at a time.
  private static final long LONG_LIST_CHARACTERS = Heap.bytes() / 2_048;

  private final ArchivedStories archived;
  private final AccessLists accessLists;
  private final FeedAfterRebuilds feeds;
  private final Customers customers;
  private final IntSupplier polls;
  private final Urgency urgency;

  private final EmbargoClock clock;
  private final TextRenderer renderer;
  private final WriteCounts writes;
  private final HeapBudget heapBudget;
  private final SignOffLimit limit = SignOffLimit.forHeap(Heap.bytes());
  private final ConcurrencyLimit signingWords = new ConcurrencyLimit(4);
  private final ConcurrencyLimit holdsAndKills = new ConcurrencyLimit(16);

  private final ConcurrencyLimit lookUps = new ConcurrencyLimit(32);
  private final ConcurrencyLimit shortWords = new ConcurrencyLimit(32);
  private final ConcurrencyLimit longWords = new ConcurrencyLimit(2);
  private final Semaphore slowReaders = new Semaphore(2);
  private final ConcurrencyLimit lists = new ConcurrencyLimit(16);
  private final ConcurrencyLimit editorsLists = new ConcurrencyLimit(16);
  private final ConcurrencyLimit proofs = new ConcurrencyLimit(4);
  private final ConcurrencyLimit longLists = new ConcurrencyLimit(1);
  private final ConcurrencyLimit editorsLongLists = new ConcurrencyLimit(1);

  /// @param polls counts the polls of the feed that are under way
  public SignOffRoutes(
      EmbargoClock clock,
      HeapBudget heapBudget,
      FeedAfterRebuilds feeds,
      TextRenderer renderer,
      WriteCounts writes,
      ArchivedStories archived,
      AccessLists accessLists,
      Customers customers,
      IntSupplier polls,
      Urgency urgency) {
    this.urgency = urgency;
    this.accessLists = accessLists;
    this.customers = customers;
    this.polls = polls;
    this.archived = archived;

    this.feeds = feeds;

    this.renderer = renderer;
    this.writes = writes;
    this.heapBudget = heapBudget;
    this.clock = clock;
  }

  @Override
  public List<Route> routes() {
    return List.of(
        Route.post(SIGN_OFFS, UserAction.SIGN_OFF, this::sign).taking(BodyLimits.VERSION_BYTES),
        Route.get(SIGN_OFFS, UserAction.BROWSE, clock.caughtUp(this::list)),
        Route.get("/api/stories/{story}/proof", UserAction.READ, proofs.serving(this::proof)),
        Route.get(SIGN_OFFS + "/{id}/text", UserAction.READ_WIRE, item(SignedBodies::asText)),
        Route.get(SIGN_OFFS + "/{id}/html", UserAction.READ_WIRE, item(SignedBodies::asHtml)),
        Route.get(SIGN_OFFS + "/{id}/ninjs", UserAction.READ_WIRE, item(SignedBodies::asNinjs)),
        Route.get(SIGN_OFFS + "/{id}/newsml", UserAction.READ_WIRE, item(SignedBodies::asNewsMl)));
  }

  @Override
  public void addMeters(MeterSink meters) {
    meters.add("wire_requests", "For sign-offs and the feed, under way or waiting", this::requests);
  }

  /// Who has signed the story off, for its audit.
  public List<AuditEntry> auditOf(String story) throws InterruptedException, CoreBusyException {
    SignOffs signOffs = signOffsOf(story);
    return signOffs.ids().stream()
        .flatMap(id -> signOffs.find(id).stream())
        .map(SignOffRoutes::auditEntryOf)
        .toList();
  }

  /// The `uri` of each item that would be left without its words, if `story` were purged.
  public List<String> itemsStandingOn(String story) throws InterruptedException, CoreBusyException {
    return signOffsOf(story).itemsStandingOn(it -> it.draft() == null || it.source().equals(story));
  }

  private static AuditEntry auditEntryOf(SignOffRecord signOff) {
    // An earlier release's `takenAt` may be only a bound, which is five minutes early.
    Instant at = signOff.cameBeforeLedgers() ? signOff.signedAt() : signOff.takenAt();
    return new AuditEntry(at, signOff.by(), "sign-off", signOff.kind().word() + " " + signOff.id());
  }

  /// Under way or waiting. Any thread may ask.
  private int requests() {
    return Stream.of(
                signingWords,
                holdsAndKills,
                lookUps,
                shortWords,
                longWords,
                lists,
                editorsLists,
                proofs)
            .mapToInt(ConcurrencyLimit::inFlight)
            .sum()
        + polls.getAsInt();
  }

  private ApiResponse sign(ApiRequest request) throws InterruptedException, CoreBusyException {
    SignOffRequest signOffRequest = SignOffRequest.parse(request.body());
    if (signOffRequest.kind().hasWords()) {
      request.require(UserAction.SIGN_OFF);
      feeds.checkRepaired();
      return signingWords.serve(request, () -> sign(signOffRequest, request));
    }
    return holdsAndKills.serve(request, () -> urgency.during(() -> sign(signOffRequest, request)));
  }

  private ApiResponse sign(SignOffRequest signOffRequest, ApiRequest request)
      throws InterruptedException, CoreBusyException {
    String draft = request.name("story");
    String user = request.user();
    FeedAfterRebuilds.Current wire = feeds.current();
    SignOffs known = signOffsOf(draft);

    if (signOffRequest.words() == null) {
      clock.readIfPossible();
    } else {
      clock.catchUp(request.raw().arrivedNanos());
    }

    String follows = signOffRequest.follows();
    boolean mayBeLost = !wire.store().lastLossOf(known.story()).equals(Rebuilds.Loss.NEVER);
    if (follows == null || !new OutsidersView(known, user).mayStop(follows, mayBeLost)) {
      request.require(UserAction.SIGN_OFF);
    }

    var attempt =
        new Signing.Attempt(
            signOffRequest, user, draft, sourceOf(request), request.checkTokenAgain());
    SignOffSummary signOff =
        new Signing(wire.store(), wire.feed().publisher(), limit, clock, wire.rebuild())
            .sign(known, attempt);
    if (archived.find(known.story()).isPresent()) {
      wire.store().announce(archived.latestOf(known.story()));
    }
    // It may be a colleague's kill, or be a repeat and name what has followed.
    if ((!signOff.by().equals(user) || !signOff.followedBy().isEmpty()) && isOutsider(request)) {
      return ApiResponse.json(new OutsidersView(signOffsOf(draft), user).summaryOf(signOff.id()));
    }
    return ApiResponse.json(signOff);
  }

  private Signing.Source sourceOf(ApiRequest request) {
    return new Signing.Source() {
      @Override
      public VersionedText.Range prove(SignedText words)
          throws InterruptedException, CoreBusyException {
        return SignOffRoutes.this.prove(request, words);
      }

      @Override
      public boolean mayHaveBegunBy(Instant time) throws InterruptedException, CoreBusyException {
        long latestSeconds = time.plus(LAPTOPS_ARE_AHEAD_BY_AT_MOST).getEpochSecond();
        return renderer
            .savedHistory(
                request.user(),
                request.name("story"),
                (story, _) -> story.causalIndex.firstSeconds() <= latestSeconds)
            .orElse(true);
      }
    };
  }

  private VersionedText.Range prove(ApiRequest request, SignedText words)
      throws InterruptedException, CoreBusyException {
    request.under(accessLists.current(request.name("story"))).require(UserAction.SIGN_WORDS);
    VersionedText.Range proof =
        renderer
            .saved(
                request.user(),
                request.name("story"),
                saved -> VersionedText.toSign(words, saved, heapBudget.mostTextBytes()))
            .orElseThrow(VersionedText::notSaved);
    customers.addNamesTo(proof.fields());
    return proof;
  }

  /// A story that carries an archived one on shares its sign-offs, so that it can update or kill
  /// them.
  private SignOffs signOffsOf(String story) throws InterruptedException, CoreBusyException {
    String origin = archived.originOf(story);
    SignOffs signOffs = publisher().signOffsOf(origin);
    // A node that was away may have heard of the archiving only in the course of that read.
    return origin.equals(archived.originOf(story)) ? signOffs : signOffsOf(story);
  }

  /// An editor looks at the list before every kill, so must not wait behind those who only watch.
  private ApiResponse list(ApiRequest request) throws InterruptedException, CoreBusyException {
    if (!request.may(UserAction.BROWSE)) {
      return editorsLongLists.serve(request, () -> listForOutsider(request));
    }
    String after = request.query().getOrDefault("after", List.of("")).getFirst();
    boolean isEditor = request.may(UserAction.SIGN_OFF);
    ConcurrencyLimit all = isEditor ? editorsLists : lists;
    ConcurrencyLimit ifLong = isEditor ? editorsLongLists : longLists;
    return all.serve(
        request,
        () -> {
          var selection = SignOffListing.select(signOffsOf(request.name("story")), after);
          ConcurrencyLimit.Work<ApiResponse> listing =
              () -> ApiResponse.json(selection.listAt(clock.instant()));
          return selection.length() > LONG_LIST_CHARACTERS
              ? ifLong.serve(request, listing)
              : listing.run();
        });
  }

  private ApiResponse listForOutsider(ApiRequest request)
      throws InterruptedException, CoreBusyException {
    SignOffListing listing =
        new OutsidersView(signOffsOf(request.name("story")), request.user())
            .listAt(clock.instant());
    if (listing.items().isEmpty()) {
      request.require(UserAction.BROWSE);
    }
    return ApiResponse.json(listing);
  }

  /// The version counts its reader's writes that the story does not show. Those are known only once
  /// the story has been read, so it is read again if there are any.
  private ApiResponse proof(ApiRequest request) throws InterruptedException, CoreBusyException {
    record Proof(ApiResponse answer, List<Edit.Field> fieldChanges) {}
    String story = request.name("story");
    for (int tries = 0, counted = 0; tries < 3; tries++) {
      int unchanged = counted;
      Proof proof =
          renderer
              .saved(
                  request.user(),
                  story,
                  it ->
                      new Proof(
                          VersionedText.whole(request.user(), it, unchanged, renderer.answers()),
                          it.fieldChanges()))
              .orElseThrow(() -> HttpProblem.notFound("There is no such story."));
      counted = writes.unchangedBy(request.user(), story, proof.fieldChanges());
      if (counted == unchanged) {
        return proof.answer();
      }
    }
    throw HttpProblem.notNow("This user's own writes keep changing the version. Ask again.");
  }

  private interface Form {
    ApiResponse of(SignedBodies bodies) throws InterruptedException, CoreBusyException;
  }

  /// Answers with one sign-off and its words, in the given `form`.
  private Route.Handler item(Form form) {
    return request -> {
      clock.catchUp(request.raw().arrivedNanos());
      SignOffRecord signOff = lookUps.serve(request, () -> signOffFor(request));
      if (signOff.kind().hasWords() && archived.purges().erasesSignOffsFrom(signOff.source())) {
        throw new HttpProblem(410, "The words of this sign-off have been purged.");
      }
      try (var bodies =
          new SignedBodies(
              signOff,
              new SignedTextStore(feeds.current().store()),
              words -> inDrafts(request.user(), signOff.story(), words),
              heapBudget,
              slowReaders)) {
        return bodies.areEmpty()
            ? form.of(bodies)
            : (bodies.areShort() ? shortWords : longWords).serve(request, () -> form.of(bodies));
      }
    };
  }

  /// Looks for lost words in `origin` and in the stories that have carried it on.
  private Optional<VersionedText.Range> inDrafts(String user, String origin, SignedText words)
      throws InterruptedException, CoreBusyException {
    var passed = new HashSet<String>();
    for (String draft = origin; passed.add(draft); ) {
      Optional<ArchivedStories.Succession> succession = archived.find(draft);
      try {
        Optional<VersionedText.Range> text =
            renderer.saved(user, draft, saved -> VersionedText.of(words, saved, Long.MAX_VALUE));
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

  private Publisher publisher() {
    return feeds.current().feed().publisher();
  }

  private static boolean hasBeenOut(SignOffs signOffs, SignOffRecord signOff) {
    return signOffs.fateOf(signOff.id()).orElseThrow() == Fate.OUT;
  }

  private boolean isOutsider(ApiRequest request) throws InterruptedException, CoreBusyException {
    StoryAccess access = accessLists.ofLine(request.name("story"), archived);
    return access.isRestricted() && !request.under(access).may(UserAction.BROWSE);
  }

  private SignOffRecord signOffFor(ApiRequest request)
      throws InterruptedException, CoreBusyException {
    SignOffs signOffs = signOffsOf(request.name("story"));
    SignOffRecord signOff =
        signOffs.findWithStandIns(request.name("id")).orElseThrow(CustomerAccess::notFound);
    boolean isBare = checkBought(request, signOff, signOffs);
    if (!request.may(UserAction.READ_OFF_THE_WIRE)) {
      try {
        new CustomerAccess(publisher(), clock).check(signOffs, signOff);
      } catch (HttpProblem problem) {
        // Somebody who is not on a story's list learns nothing of what has not been out.
        if (problem.status() != 503 && !hasBeenOut(signOffs, signOff) && isOutsider(request)) {
          throw CustomerAccess.notFound();
        }
        throw problem;
      }
      if (signOff.embargo().isPresent()) {
        // The purchase may have ended, and then the embargo, while this request was under way.
        checkBought(request, signOff, signOffs);
      }
      SignOffRecord given = signOffs.forCustomers(signOff.id());
      return isBare || (request.isOn(BARE) && !given.kind().hasWords()) ? given.bare() : given;
    }
    return signOff;
  }

  /// Returns whether the caller gets it only [bare][SignOffRecord#bare].
  private boolean checkBought(ApiRequest request, SignOffRecord signOff, SignOffs signOffs)
      throws InterruptedException, CoreBusyException {
    if (StandInHold.isDerived(signOff.id())) {
      // Whoever was listed it can fetch it, though they have bought the item since.
      if (!signOffs.isItemOlderThan(signOff.id(), customers.loss().last())) {
        throw CustomerAccess.notFound();
      }
      return false;
    }
    Readership.Rule rule =
        customers.readershipOf(request, feeds.current().feed().statementsInReach()).read();
    return switch (rule.shareOf(signOff.id(), signOffs)) {
      case GIVEN -> rule.getsBare(signOff.id(), signOffs);
      case LEFT_OUT -> throw CustomerAccess.notFound();
      case DELAYED ->
          throw HttpProblem.notNow(
              customers.loss().awaitsAdmin()
                  ? "After a restore or a rebuild, words wait until an admin has confirmed the wire."
                  : "The customers' records are out of reach, or the wire is being repaired.");
    };
  }
}
