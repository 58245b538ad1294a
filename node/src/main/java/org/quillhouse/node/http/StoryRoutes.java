package org.quillhouse.node.http;

import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.Role;
import org.quillhouse.sync.node.Node;
import org.quillhouse.text.Manuscript;

/// Reads of a story.
public final class StoryRoutes {
  private static final int MAX_READS = 32;

  private record Homes(List<String> homes) {}

  private final CoreLoop core;
  private final Node node;
  private final Press press;
  private final UnaryOperator<Route.Handler> guard;
  private final Hatch reads = new Hatch(MAX_READS);

  /// Makes the routes. `guard` keeps archived stories from all but admins.
  public StoryRoutes(CoreLoop core, Node node, Press press, UnaryOperator<Route.Handler> guard) {
    this.guard = guard;
    this.core = core;
    this.node = node;
    this.press = press;
  }

  public List<Route> routes() {
    return List.of(
        Route.get("/api/stories/{story}/text", Role.READER, guard.apply(reads.serving(this::text))),
        Route.get("/api/stories/{story}/homes", Role.READER, this::homes));
  }

  /// Reads that are under way or waiting to be let in. Any thread may ask.
  public int reads() {
    return reads.crowd();
  }

  private Response text(Request request) throws InterruptedException, CoreBusyException {
    String story = request.name("story");
    boolean local = request.query().containsKey("copy");
    if (local) {
      request.require(Role.ADMIN);
      if (!List.of("local").equals(request.query().get("copy"))) {
        throw Problem.badRequest("The only copy that can be asked for is local.");
      }
    }
    Function<Manuscript, Response> text = manuscript -> Response.text(manuscript.utf8());
    if (!local) {
      return press
          .saved(story, text)
          .orElseThrow(() -> Problem.notFound("There is no such story."));
    }
    Response copy =
        press.local(story, text).orElseThrow(() -> Problem.notFound("This node holds no copy."));
    // Asked second, so that it is never older than the text.
    long sinceMillis = core.ask(() -> node.unchangedSinceMillis(story));
    return copy.with("Unchanged-Since", Instant.ofEpochMilli(sinceMillis).toString());
  }

  private Response homes(Request request) throws InterruptedException, CoreBusyException {
    String story = request.name("story");
    List<String> homes =
        core.ask(() -> node.isReady() ? node.placementOf(story).names() : List.of());
    if (homes.isEmpty()) {
      throw Problem.notNow("This node is starting.");
    }
    return Response.json(new Homes(homes));
  }
}
