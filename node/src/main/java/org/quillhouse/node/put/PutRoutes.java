package org.quillhouse.node.put;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quillhouse.node.api.TextRenderer;
import org.quillhouse.node.archive.ArchivedStories;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.config.TextHash;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.http.Conditions;
import org.quillhouse.node.http.EntityTags;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.StoryExistence;
import org.quillhouse.sync.UserRole;
import org.quillhouse.sync.node.Node;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.History;

/// The HTTP routes with which a script writes a story's text or its headline.
public final class PutRoutes {
  /// Each may keep a processor busy for a second or two. One user gets at most half.
  private static final int MAX_PUTS = 4;

  private static final Pattern CHARSET = Pattern.compile("(?i);\\s*charset=\"?([^\\s\";]+)");

  /// Milliseconds since 1970, as HAProxy writes them, or seconds and a fraction, as nginx does.
  private static final Pattern START = Pattern.compile("(?:t=)?(\\d{10})\\.?(\\d{3})\\d{0,3}");

  private record Saved(boolean changed) {}

  /// What a story's text takes to read, and what a replica of it takes. One that does not exist may
  /// still have plans and votes.
  private record Size(boolean exists, long readBytes, long replicaBytes) {
    static Size of(History history) {
      var story = TextSnapshot.of(history);
      return new Size(
          StoryExistence.exists(story), story.bytesToRead(), PutMemory.bytesFor(history));
    }
  }

  private final CoreLoop core;
  private final Node node;
  private final String nodeUrl;
  private final ArchivedStories archived;
  private final ConcurrencyLimit puts = new ConcurrencyLimit(MAX_PUTS);
  private final MemoryLoans loans;
  private final StallWatch stalls;
  private final SecureRandom random = new SecureRandom();

  public PutRoutes(CoreLoop core, Node node, String nodeUrl, ArchivedStories archived) {
    this.core = core;
    this.node = node;
    this.nodeUrl = nodeUrl;
    this.archived = archived;
    stalls = new StallWatch(core);
    core.execute(stalls::keepSampling);
    long heapBytes = Runtime.getRuntime().maxMemory();
    loans = new MemoryLoans(node.heapBudget(), heapBytes, () -> System.nanoTime() / 1_000_000);
  }

  public List<Route> routes() {
    return List.of(route("text", Section.BODY), route("headline", Section.HEADLINE));
  }

  /// Puts that are under way or waiting to be let in. Any thread may ask.
  public int requests() {
    return puts.inFlight();
  }

  private Route route(String name, Section section) {
    return Route.put(
        "/api/stories/{story}/" + name,
        UserRole.REPORTER,
        request -> {
          Arrival arrival = stalls.arrivalNow().sentBy(sentMillis(request));
          return puts.serve(
              request,
              () -> {
                try (var loan = loans.open(request.user())) {
                  return put(request, section, arrival, loan);
                }
              });
        });
  }

  /// The earliest time at which the script, a balancer or this node is known to have had it.
  private static long sentMillis(ApiRequest request) {
    long earliest = request.raw().headMillis();
    for (String header : request.headers("X-Request-Start")) {
      for (String value : header.split(",", -1)) {
        Matcher start = START.matcher(value.strip());
        if (start.matches()) {
          earliest = Math.min(earliest, Long.parseLong(start.group(1) + start.group(2)));
        }
      }
    }
    return earliest;
  }

  private ApiResponse put(
      ApiRequest request, Section section, Arrival arrival, MemoryLoans.Loan loan)
      throws InterruptedException, CoreBusyException {
    String story = request.name("story");
    archived.refuseIfArchived(story);
    loan.growTo(PutMemory.bytesToDecode(request.body()));
    String wanted = inputOf(request, section);
    EntityTags expected = EntityTags.in(request, "If-Match");
    Conditions conditions = Conditions.of(request);
    Size size = sizeOf(request.user(), story);
    if (expected.isWildcard() && !size.exists()) {
      throw new HttpProblem(412, "There is no such story.");
    }
    Predicate<String> mayReplace =
        text ->
            (expected.isAbsent() || expected.isWildcard() || expected.lists(text))
                && (conditions.wantsNone()
                    ? text.isEmpty()
                    : !conditions.failsIfNoneMatch('"' + TextHash.sha256(text) + '"'));
    boolean isHeavy = loans.isTooHeavyToCopy(Math.max(size.readBytes(), size.replicaBytes()));
    if (!isHeavy) {
      // A download makes room for all of a long story at once.
      loan.growTo(size.readBytes());
    }
    var clock = InstantSource.system();
    var attempt =
        new PutAttempt(request.user(), section, wanted, mayReplace, loan::growTo, random, clock);
    attempt.setArrival(arrival);
    return switch (run(request, attempt, isHeavy, loan)) {
      // The tag is of what was sent, so it never vouches for words that the caller has not seen.
      case PutAttempt.Done done ->
          ApiResponse.json(new Saved(done.changed()))
              .with("ETag", EntityTags.of(wanted.getBytes(UTF_8)));
      case PutAttempt.Conflict _ ->
          throw new HttpProblem(412, "It is not the text that the request expects. Read it again.");
      case PutAttempt.Overtaken _ ->
          throw HttpProblem.notNow(
              "Another PUT of this user came between. If this text is still wanted, send it again."
                  + " If this goes on, check the clock behind X-Request-Start.");
    };
  }

  private Size sizeOf(String user, String story) throws InterruptedException, CoreBusyException {
    Optional<History> saved =
        TextRenderer.contentOf(core.await(answer -> node.readHistoryFor(user, story, answer)));
    return Size.of(saved.orElseGet(History::new));
  }

  private PutAttempt.Outcome run(
      ApiRequest request, PutAttempt attempt, boolean isHeavy, MemoryLoans.Loan loan)
      throws InterruptedException {
    try {
      return isHeavy
          ? new SharedHistoryPut(core, node, archived, request, attempt, loan).run()
          : new InProcessPut(core, node::acceptLaptop, nodeUrl, request, attempt)
              .run(PutAttempt.TIMEOUT);
    } catch (SetupException tooLarge) {
      throw new HttpProblem(413, "Too large: " + tooLarge.getMessage() + ".");
    } catch (HttpProblem refusal) {
      // If the token was revoked meanwhile, the answer is 401.
      request.checkTokenAgain().run();
      throw refusal;
    }
  }

  private static String inputOf(ApiRequest request, Section section) {
    // A resumed upload sends only the rest, which must not be taken for the whole (RFC 9110).
    if (!request.headers("Content-Range").isEmpty()) {
      throw HttpProblem.badRequest("A PUT takes the whole text, and no Content-Range.");
    }
    String text = TextFile.read(request.body());
    for (String type : request.headers("Content-Type")) {
      Matcher named = CHARSET.matcher(type);
      if (named.find()
          && !new String(request.body(), UTF_8)
              .equals(new String(request.body(), Charset.forName(named.group(1), UTF_8)))) {
        throw HttpProblem.badRequest(
            "The body must be UTF-8, and its Content-Type says otherwise.");
      }
    }
    if (text.isBlank() && !List.of("true").equals(request.query().get("allow-empty"))) {
      throw HttpProblem.badRequest("The body is empty. To empty it, add ?allow-empty=true.");
    }
    Optional<String> problem =
        section == Section.BODY ? Optional.empty() : section.problemWith(text);
    if (problem.isPresent()) {
      throw HttpProblem.badRequest("Nothing was changed: " + problem.get() + ".");
    }
    return text;
  }
}
