package org.quillhouse.node.put;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.time.InstantSource;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quillhouse.node.api.TextRenderer;
import org.quillhouse.node.config.Heap;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.BodyLimits;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.http.Conditions;
import org.quillhouse.node.http.EmbargoClock;
import org.quillhouse.node.http.FairThreads;
import org.quillhouse.node.http.Feature;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.MeterSink;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.PutField;
import org.quillhouse.sync.Receiver;
import org.quillhouse.sync.node.access.UserAction;
import org.quillhouse.sync.node.feature.SavedChanges;
import org.quillhouse.sync.node.feature.StoryReads;
import org.quillhouse.sync.node.feature.WriteQuota;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Section;

/// The HTTP routes with which a script writes a whole story, its text or its headline, and a user
/// accepts a suggestion.
public final class PutRoutes implements Feature {
  /// Each may keep a processor busy for a second or two. One user gets at most half.
  private static final int MAX_PUTS = 4;

  private static final Pattern CHARSET = Pattern.compile("(?i);\\s*charset=\"?([^\\s\";]+)");

  private static final Pattern NOT_PLAIN =
      Pattern.compile("(?i)text/html|message/|(text|application)/(\\S+\\+)?xml");

  /// Small stories mostly wait for disks, so many are imported at once.
  private static final int MAX_SMALL_IMPORTS = 128;

  private static final String STORY = "/api/stories/{story}";
  private static final String FIELDS = "/api/stories/{story}/fields";

  private record Saved(boolean changed) {}

  private interface Handler {
    ApiResponse answer(ApiRequest request, Planner planner, TurnTaker turns)
        throws InterruptedException;
  }

  private final FieldRoutes fieldRoutes;
  private final NodeWriteTarget.Ports ports;
  private final ConcurrencyLimit puts = new ConcurrencyLimit(MAX_PUTS);
  private final ConcurrencyLimit fields = new ConcurrencyLimit(32);
  private final ConcurrencyLimit smallImports = new ConcurrencyLimit(MAX_SMALL_IMPORTS);
  private final ConcurrencyLimit exports = new ConcurrencyLimit(32);
  private final WholeStoryRoutes wholeStories;
  private final MemoryLoans loans;
  private final ScriptAuthors authors = new ScriptAuthors();
  private final InstantSource clock = InstantSource.system();

  public PutRoutes(
      CoreLoop core,
      StoryReads reads,
      WriteCounts counts,
      SavedChanges saved,
      Function<Connection, Receiver> acceptLaptop,
      HeapBudget heapBudget,
      WriteQuota quota,
      EmbargoClock embargoClock) {
    var signals = new SavedSignals();
    ports = new NodeWriteTarget.Ports(core, reads, acceptLaptop, counts, quota, signals);
    saved.listen(this::onSaved);
    long heapBytes = Heap.bytes();
    loans = new MemoryLoans(heapBudget, heapBytes, () -> System.nanoTime() / 1_000_000);
    fieldRoutes = new FieldRoutes(ports, loans, embargoClock, authors);
    // With threads of its own, so that no sign-off waits behind an export.
    wholeStories =
        new WholeStoryRoutes(
            reads, new TextRenderer(core, reads, heapBudget), new FairThreads("import", 2));
  }

  @Override
  public List<Route> routes() {
    String text = "/api/stories/{story}/text";
    return List.of(
        Route.get(STORY, UserAction.READ, exports.serving(wholeStories::get)),
        Route.put(STORY, UserAction.EDIT, this::importStory).taking(BodyLimits.TEXT_BYTES),
        Route.get(FIELDS, UserAction.READ, fields.serving(fieldRoutes::get)),
        Route.patch(FIELDS, UserAction.EDIT, fields.serving(fieldRoutes::patch)),
        Route.put(text, UserAction.EDIT, replacing(Section.BODY)).taking(BodyLimits.TEXT_BYTES),
        Route.patch(text, UserAction.EDIT, rewriting(Section.BODY, PutRoutes::patch))
            .taking(BodyLimits.TEXT_BYTES),
        Route.post(
                "/api/stories/{story}/acceptances",
                UserAction.EDIT,
                writing(Section.BODY, PutRoutes::accept))
            .taking(BodyLimits.VERSION_BYTES),
        Route.put("/api/stories/{story}/headline", UserAction.EDIT, replacing(Section.HEADLINE)));
  }

  @Override
  public void addMeters(MeterSink meters) {
    meters.add("puts", "HTTP writes of a text, under way or waiting", puts::inFlight);
  }

  private ApiResponse importStory(ApiRequest request)
      throws InterruptedException, CoreBusyException {
    ApiResponse response =
        request.body().length > BodyLimits.SMALL_BYTES
            ? writing(Section.BODY, wholeStories::put).answer(request)
            : smallImports.serve(
                request,
                () -> answer(request, importerOf(request), Section.BODY, wholeStories::put));
    String story = request.name("story");
    InProcessConnection.inTurnOf(
        request.user(), ports.core(), () -> ports.reads().endLingering(story));
    return response;
  }

  /// An imported story does not linger on any node: thousands that did made the collector's pauses
  /// long. The importing node still has a read to make. See journal/decisions/imports-die-young.md.
  private void onSaved(String story, List<Edit> edits) {
    Edit first = edits.getFirst();
    if (PutField.isImport(first) && !ports.signals().isAwaited(first.author())) {
      ports.reads().endLingering(story);
    }
    ports.signals().onSaved(story, edits);
  }

  /// By weight, one user could import 80 ordinary stories a second on a node. An admin's are held
  /// only to their share of the core's time. See journal/decisions/a-whole-story-in-one-request.md.
  private static WriteCaller importerOf(ApiRequest request) {
    WriteCaller caller = WriteCaller.of(request);
    return request.may(UserAction.ADMINISTER) ? caller.unweighed() : caller;
  }

  private Route.Handler replacing(Section section) {
    return rewriting(section, (request, planner, turns) -> put(section, request, planner, turns));
  }

  private Route.Handler writing(Section section, Handler handler) {
    return puts.serving(
        request -> onOwnThread(() -> answer(request, WriteCaller.of(request), section, handler)));
  }

  /// The same for a write that a robot may make again and again, and that so keeps its author.
  private Route.Handler rewriting(Section section, Handler handler) {
    return puts.serving(request ->
        onOwnThread(() -> {
          var writer =
              new ScriptAuthors.Writer(request.name("story"), request.user(), Part.of(section));
          return answer(
              request,
              WriteCaller.of(request),
              section,
              handler,
              authors.take(writer),
              it -> authors.giveBack(writer, it));
        }));
  }

  /// An import and an acceptance are known by their authors, so each has its own.
  private ApiResponse answer(
      ApiRequest request, WriteCaller caller, Section section, Handler handler)
      throws InterruptedException {
    return answer(request, caller, section, handler, authors.fresh(request.user()), _ -> {});
  }

  private ApiResponse answer(
      ApiRequest request,
      WriteCaller caller,
      Section section,
      Handler handler,
      Id opening,
      Consumer<Id> onAuthorFree)
      throws InterruptedException {
    try (var loan = loans.open(request.user())) {
      var planner =
          new Planner(
              opening,
              clock.instant().getEpochSecond(),
              new PutMemory(request.body().length, loan::growTo));
      return handler.answer(
          request, planner, ports.turnsAt(Part.of(section), caller, loan, onAuthorFree));
    }
  }

  private static ApiResponse put(
      Section section, ApiRequest request, Planner planner, TurnTaker turns)
      throws InterruptedException {
    String wanted = inputOf(request, section);
    var put =
        new Replacement(section, wanted, Conditions.of(request), request.isOn("only-own"), planner);
    TurnTaker.Done done = turns.land(put);
    return ApiResponse.json(new Saved(done.changed())).with("ETag", put.tagAt(done.count()));
  }

  private static ApiResponse patch(ApiRequest request, Planner planner, TurnTaker turns)
      throws InterruptedException {
    // A condition that was passed over would give a script a false sense of safety.
    if (!Conditions.of(request).equals(Conditions.NONE)) {
      throw HttpProblem.badRequest(
          "A PATCH names its text by the version, and takes no If-Match or If-None-Match.");
    }
    var patch =
        new Patch(
            request.json(PatchBody.MAPPER, PatchBody.class, planner.memory()::reserveForParsing),
            planner);
    return ApiResponse.json(new Saved(turns.land(patch).changed()));
  }

  private static ApiResponse accept(ApiRequest request, Planner planner, TurnTaker turns)
      throws InterruptedException {
    var acceptance = new Acceptance(request.json(Acceptance.Request.class), planner);
    return ApiResponse.json(new Saved(turns.land(acceptance).changed()));
  }

  /// A write walks the whole story, which is too long a computation for a virtual thread.
  private static ApiResponse onOwnThread(Callable<ApiResponse> write) throws InterruptedException {
    try (ExecutorService thread =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name("put").daemon().factory())) {
      return thread.submit(write).get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }

  private static String inputOf(ApiRequest request, Section section) {
    // A resumed upload sends only the rest, which must not be taken for the whole (RFC 9110).
    if (!request.headers("Content-Range").isEmpty()) {
      throw HttpProblem.badRequest("A PUT takes the whole text, and no Content-Range.");
    }
    String text = TextFile.read(request.body());
    for (String type : request.headers("Content-Type")) {
      if (type.toLowerCase(Locale.ROOT).startsWith("multipart/")) {
        throw HttpProblem.badRequest("The body must be the text itself, and not a form around it.");
      }
      if (NOT_PLAIN.matcher(type).lookingAt()) {
        throw TextFile.notPlainText("HTML, XML or an e-mail, by its Content-Type");
      }
      Matcher named = CHARSET.matcher(type);
      if (named.find()
          && !new String(request.body(), UTF_8)
              .equals(new String(request.body(), Charset.forName(named.group(1), UTF_8)))) {
        throw HttpProblem.badRequest(
            "The body must be UTF-8, and its Content-Type says otherwise.");
      }
    }
    if (text.isBlank() && !request.isOn("allow-empty")) {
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
