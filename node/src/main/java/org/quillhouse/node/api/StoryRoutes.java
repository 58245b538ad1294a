package org.quillhouse.node.api;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.http.Feature;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.MeterSink;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.StoryExistence;
import org.quillhouse.sync.node.access.UserAction;
import org.quillhouse.sync.node.feature.ClusterView;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Section;

/// The HTTP routes that give a story's text, its HTML, its headline and its homes.
public final class StoryRoutes implements Feature {
  private static final int MAX_READS = 32;

  private record Homes(List<String> homes) {}

  private final CoreLoop core;
  private final ClusterView node;
  private final TextRenderer renderer;
  private final WriteCount.Source writes;
  private final ConcurrencyLimit reads = new ConcurrencyLimit(MAX_READS);

  public StoryRoutes(
      CoreLoop core, ClusterView node, TextRenderer renderer, WriteCount.Source writes) {
    this.writes = writes;
    this.core = core;
    this.node = node;
    this.renderer = renderer;
  }

  @Override
  public List<Route> routes() {
    return List.of(
        Route.get("/api/stories/{story}/text", UserAction.READ, reads.serving(this::text)),
        Route.get("/api/stories/{story}/html", UserAction.READ, reads.serving(this::html)),
        Route.get("/api/stories/{story}/headline", UserAction.READ, reads.serving(this::headline)),
        Route.get("/api/stories/{story}/homes", UserAction.LOCATE, this::homes));
  }

  @Override
  public void addMeters(MeterSink meters) {
    meters.add("text_reads", "HTTP reads of a text, under way or waiting", reads::inFlight);
  }

  private ApiResponse text(ApiRequest request) throws InterruptedException, CoreBusyException {
    String story = request.name("story");
    boolean local = request.query().containsKey("copy");
    if (local) {
      request.require(UserAction.ADMINISTER);
      if (!List.of("local").equals(request.query().get("copy"))) {
        throw HttpProblem.badRequest("The only copy that can be asked for is local.");
      }
    }
    if (!local) {
      return savedText(request, Section.BODY);
    }
    Function<TextSnapshot, ApiResponse> text =
        snapshot -> {
          TextAnswers.Untagged read =
              renderer.answers().plain(request.user(), snapshot, Section.BODY);
          return read.tagged(WriteCount.inStoryAlone(Section.BODY, read.fieldChanges()));
        };
    return renderer
        .local(
            story,
            (copy, since) ->
                Optional.of(copy)
                    .filter(StoryExistence::exists)
                    .map(it -> text.apply(it).with("Unchanged-Since", since.toString())))
        .flatMap(Function.identity())
        .orElseThrow(() -> HttpProblem.notFound("This node holds no copy."));
  }

  private ApiResponse html(ApiRequest request) throws InterruptedException, CoreBusyException {
    return saved(request, story -> renderer.answers().html(request.user(), story));
  }

  private ApiResponse headline(ApiRequest request) throws InterruptedException, CoreBusyException {
    return savedText(request, Section.HEADLINE);
  }

  private ApiResponse savedText(ApiRequest request, Section section)
      throws InterruptedException, CoreBusyException {
    TextAnswers.Untagged read =
        saved(request, story -> renderer.answers().plain(request.user(), story, section));
    return read.tagged(writes.countOf(request.name("story"), section, read.fieldChanges()));
  }

  private <T> T saved(ApiRequest request, Function<TextSnapshot, T> reader)
      throws InterruptedException, CoreBusyException {
    return renderer
        .saved(request.user(), request.name("story"), reader)
        .orElseThrow(() -> HttpProblem.notFound("There is no such story."));
  }

  private ApiResponse homes(ApiRequest request) throws InterruptedException, CoreBusyException {
    String story = request.name("story");
    List<String> homes =
        core.ask(() -> node.isReady() ? node.placementOf(story).names() : List.of());
    if (homes.isEmpty()) {
      throw HttpProblem.notNow("This node is starting.");
    }
    return ApiResponse.json(new Homes(homes));
  }
}
