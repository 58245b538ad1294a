package org.quillhouse.node.signoff;

import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.quillhouse.node.archive.ArchivedStories;
import org.quillhouse.node.http.Clocks;
import org.quillhouse.node.http.Hatch;
import org.quillhouse.node.http.Press;
import org.quillhouse.node.http.Problem;
import org.quillhouse.node.http.Request;
import org.quillhouse.node.http.Response;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.Role;
import org.quillhouse.sync.node.Memory;
import org.quillhouse.sync.node.Node;

/// The requests of editors and wire systems. Only a proof, and a first attempt to sign words off,
/// read the story's text. Each kind of request has its own [Hatch], so that a kill never waits
/// behind a long release, nor a flash behind a crowd that is reading drafts.
public final class SignOffRoutes {
  private static final String SIGN_OFFS = "/api/stories/{story}/sign-offs";

  /// Words up to this many characters are short: several times what a wire sends in one take.
  private static final int SHORT_CHARACTERS = 64 << 10;

  /// For the words joined, as a string, and as the bytes of the answer.
  private static final int BYTES_A_CHARACTER = 8;

  private final Archive archive;
  private final ArchivedStories archived;
  private final Feed feed;
  private final WordStore wordStore;
  private final InstantSource clock;
  private final Press press;
  private final Memory memory;
  private final Hatch signingWords = new Hatch(4);
  private final Hatch holdsAndKills = new Hatch(16);
  private final Hatch polls = new Hatch(32);
  private final Hatch lookUps = new Hatch(32);
  private final Hatch shortWords = new Hatch(32);
  private final Hatch longWords = new Hatch(2);
  private final Hatch lists = new Hatch(16);
  private final Hatch editorsLists = new Hatch(16);
  private final Hatch proofs = new Hatch(4);

  public SignOffRoutes(
      CoreLoop core, Node node, Press press, ArchivedStories archived, InstantSource clock) {
    this.archived = archived;
    this.archive = new CoreArchive(core, node);
    this.feed = new Feed(archive);
    this.wordStore = new WordStore(archive);
    this.press = press;
    this.memory = node.memory();
    this.clock = clock;
  }

  public List<Route> routes() {
    return List.of(
        Route.post(SIGN_OFFS, Role.EDITOR, this::sign),
        Route.get(SIGN_OFFS, Role.READER, this::list),
        Route.get(
            "/api/stories/{story}/proof",
            Role.READER,
            archived.guarding(proofs.serving(this::proof))),
        Route.get(SIGN_OFFS + "/{id}/text", Role.WIRE, item((_, text) -> Response.text(text))),
        Route.get(
            SIGN_OFFS + "/{id}/ninjs",
            Role.WIRE,
            item((statement, text) -> Response.json(Ninjs.of(statement, text)))),
        Route.get("/api/wire", Role.WIRE, polls.serving(this::poll)));
  }

  /// Under way or waiting. Any thread may ask.
  public int requests() {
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
        .mapToInt(Hatch::crowd)
        .sum();
  }

  private Response sign(Request request) throws InterruptedException, CoreBusyException {
    Approval approval = Approval.parse(request.body());
    Hatch hatch = approval.wordsToProve() == null ? holdsAndKills : signingWords;
    return hatch.serve(request, () -> sign(approval, request));
  }

  private Response sign(Approval approval, Request request)
      throws InterruptedException, CoreBusyException {
    String draft = request.name("story");
    String user = request.user();
    SignOffs signOffs = signOffsOf(draft);
    String story = archived.originOf(draft);
    request.checkTokenAgain().run();
    Optional<Statement> earlierAttempt = signOffs.findFirst(it -> approval.made(it, user));
    if (earlierAttempt.isPresent()) {
      // Its node may have died before it could tell anybody.
      archive.announce(archived.latestOf(story));
      return Response.json(signOffs.summaryOf(earlierAttempt.get()));
    }
    Words words = approval.wordsToProve();
    if (words != null) {
      archived.refuseIfArchived(draft);
    }
    Proof.Range proof =
        words == null
            ? null
            : press.saved(draft, saved -> Proof.of(words, saved)).orElseThrow(Proof::notSaved);
    Statement statement = approval.check(story, user, signOffs, proof, clock.instant());
    if (words != null && proof != null) {
      wordStore.put(story, words, proof.text());
      request.checkTokenAgain().run();
    }
    feed.publish(statement);
    if (archived.find(story).isPresent()) {
      archive.announce(archived.latestOf(story));
    }
    return Response.json(feed.signOffsOf(story).summaryOf(statement));
  }

  /// A story that carries an archived one on shares its sign-offs, so that it can update or kill
  /// them.
  private SignOffs signOffsOf(String story) throws InterruptedException, CoreBusyException {
    String origin = archived.originOf(story);
    SignOffs signOffs = feed.signOffsOf(origin);
    // A node that was away may have heard of the archiving only in the course of that read.
    return origin.equals(archived.originOf(story)) ? signOffs : signOffsOf(story);
  }

  /// An editor looks at the list before every kill, so must not wait behind those who only watch.
  private Response list(Request request) throws InterruptedException, CoreBusyException {
    String after = request.query().getOrDefault("after", List.of("")).getFirst();
    Hatch hatch = request.hasRole(Role.EDITOR) ? editorsLists : lists;
    return hatch.serve(
        request,
        () -> Response.json(Listing.of(signOffsOf(request.name("story")), after, clock.instant())));
  }

  private Response proof(Request request) throws InterruptedException, CoreBusyException {
    return Response.json(
        press
            .saved(request.name("story"), Proof::whole)
            .orElseThrow(() -> Problem.notFound("There is no such story.")));
  }

  private Response poll(Request request) throws InterruptedException, CoreBusyException {
    Instant now = clock.instant();
    String given = request.query().getOrDefault("cursor", List.of("")).getFirst();
    Cursor cursor =
        switch (given) {
          case "" -> Feed.beginning(now);
          case "recent" -> feed.recent(now);
          default -> Cursor.parse(given);
        };
    return Response.json(feed.after(cursor, now));
  }

  /// Answers with one sign-off and its words, in the given `form`.
  private Route.Handler item(BiFunction<Statement, String, Response> form) {
    return request -> {
      Statement statement = lookUps.serve(request, () -> statementFor(request));
      Words words = statement.words();
      if (words == null || words.length() == 0) {
        return form.apply(statement, "");
      }
      Hatch.Work<Response> answer =
          () -> form.apply(statement, wordStore.get(statement.story(), words));
      return words.length() <= SHORT_CHARACTERS
          ? shortWords.serve(request, answer)
          : longWords.serve(
              request, () -> borrowing((long) BYTES_A_CHARACTER * words.length(), answer));
    };
  }

  private Response borrowing(long bytes, Hatch.Work<Response> work)
      throws InterruptedException, CoreBusyException {
    if (!memory.tryBorrow(bytes)) {
      throw Problem.notNow("This node is short of memory.");
    }
    try {
      return work.run();
    } finally {
      memory.giveBack(bytes);
    }
  }

  /// Anybody below an editor gets only what the feed lists.
  private Statement statementFor(Request request) throws InterruptedException, CoreBusyException {
    SignOffs signOffs = signOffsOf(request.name("story"));
    Statement statement =
        signOffs
            .find(request.name("id"))
            .orElseThrow(() -> Problem.notFound("There is no such sign-off."));
    if (Objects.requireNonNull(request.pass()).role().includes(Role.EDITOR)) {
      return statement;
    }
    if (signOffs.isWithdrawn(statement)) {
      throw new Problem(410, "This sign-off was withdrawn while under embargo.");
    }
    Instant now = clock.instant();
    if (statement.isEmbargoedAt(now.plus(Clocks.DIFFER_BY_AT_MOST))) {
      throw new Problem(403, "This is under embargo.");
    } else if (statement.isEmbargoedAt(now)) {
      // A node whose clock is ahead may have listed it in the feed already.
      Thread.sleep(Clocks.DIFFER_BY_AT_MOST);
      return statementFor(request);
    }
    return statement;
  }
}
