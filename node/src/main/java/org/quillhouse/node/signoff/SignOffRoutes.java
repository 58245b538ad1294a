package org.quillhouse.node.signoff;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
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
import org.quillhouse.sync.node.Node;

/// The requests of editors and wire systems. Signing, the feed and other reads each have their own
/// [Hatch], so that a kill never waits behind a crowd fetching a long story.
public final class SignOffRoutes {
  private static final String SIGN_OFFS = "/api/stories/{story}/sign-offs";

  /// How far the time in a new sign-off may be from this node's.
  private static final Duration LEEWAY = Duration.ofMinutes(5);

  private record Listing(Instant now, List<SignOffs.Summary> signOffs) {}

  private record Copy(Statement statement, String text) {}

  private final Feed feed;
  private final LongVersions versions;
  private final InstantSource clock;
  private final Press press;
  private final Hatch signing = new Hatch(4);
  private final Hatch polling = new Hatch(4);
  private final Hatch reading = new Hatch(4);

  public SignOffRoutes(CoreLoop core, Node node, Press press, InstantSource clock) {
    var archive = new CoreArchive(core, node);
    this.feed = new Feed(archive);
    this.versions = new LongVersions(archive);
    this.press = press;
    this.clock = clock;
  }

  public List<Route> routes() {
    return List.of(
        Route.post(SIGN_OFFS, Role.EDITOR, signing.serving(this::sign)),
        Route.get(SIGN_OFFS, Role.READER, polling.serving(this::list)),
        Route.get(SIGN_OFFS + "/{id}/text", Role.READER, reading.serving(this::text)),
        Route.get(SIGN_OFFS + "/{id}/ninjs", Role.READER, reading.serving(this::ninjs)),
        Route.get("/api/stories/{story}/proof", Role.READER, reading.serving(this::proof)),
        Route.get("/api/wire", Role.READER, polling.serving(this::poll)));
  }

  /// Under way or waiting. Any thread may ask.
  public int requests() {
    return signing.crowd() + polling.crowd() + reading.crowd();
  }

  private Response sign(Request request) throws InterruptedException, CoreBusyException {
    Approval approval = Approval.parse(request.body());
    String story = request.name("story");
    Words words = approval.wordsToProve();
    Proof proof = words == null ? null : proofOf(story, words);
    SignOffs signOffs = feed.signOffsOf(story);
    request.checkTokenAgain().run();
    String user = Objects.requireNonNull(request.pass()).user();
    Statement statement = approval.check(story, user, signOffs, proof);
    if (signOffs.find(statement.id()).isEmpty()) {
      Instant now = clock.instant();
      if (Duration.between(statement.signedAt(), now).abs().compareTo(LEEWAY) > 0) {
        throw new Problem(422, "signedAt is too far from the time here, which is " + now + ".");
      }
      if (words != null) {
        versions.keep(words.version());
      }
      feed.publish(statement);
      signOffs = feed.signOffsOf(story);
    }
    return Response.json(signOffs.summaryOf(statement));
  }

  private Response list(Request request) throws InterruptedException, CoreBusyException {
    List<SignOffs.Summary> summaries = feed.signOffsOf(request.name("story")).summaries();
    return Response.json(new Listing(clock.instant(), summaries));
  }

  private Response text(Request request) throws InterruptedException, CoreBusyException {
    return Response.text(copyFor(request).text());
  }

  private Response ninjs(Request request) throws InterruptedException, CoreBusyException {
    Copy copy = copyFor(request);
    return Response.json(Ninjs.of(copy.statement(), copy.text()));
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

  private Copy copyFor(Request request) throws InterruptedException, CoreBusyException {
    SignOffs signOffs = feed.signOffsOf(request.name("story"));
    Statement statement =
        signOffs
            .find(request.name("id"))
            .orElseThrow(() -> Problem.notFound("There is no such sign-off."));
    if (!Objects.requireNonNull(request.pass()).role().includes(Role.EDITOR)) {
      if (signOffs.summaryOf(statement).withdrawn()) {
        throw new Problem(410, "This sign-off was withdrawn while under embargo.");
      }
      Instant now = clock.instant();
      if (statement.isEmbargoedAt(now.plus(Clocks.DIFFER_BY_AT_MOST))) {
        throw new Problem(
            403, "This is embargoed until " + statement.embargo().orElseThrow() + ".");
      } else if (statement.isEmbargoedAt(now)) {
        // A node whose clock is ahead may have listed it in the feed already.
        Thread.sleep(Clocks.DIFFER_BY_AT_MOST);
        return copyFor(request);
      }
    }
    Words words = statement.words();
    if (words == null) {
      return new Copy(statement, "");
    }
    Words spelledOut = words.at(versions.whole(words.version()));
    return new Copy(statement, proofOf(statement.story(), spelledOut).text());
  }

  private Proof proofOf(String story, Words words) throws InterruptedException, CoreBusyException {
    return press.saved(story, saved -> Proof.of(words, saved)).orElseThrow(Proof::notSaved);
  }
}
