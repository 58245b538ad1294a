package org.quillhouse.trials.faults.rig;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.http.HttpRequest;
import java.util.function.Supplier;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.faults.history.CallKind;
import org.quillhouse.trials.faults.history.HistoryEntry.Call;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// Asks nodes over HTTP with one token, and puts each request and answer on record. Any thread may
/// call it.
///
/// @param nodes chooses whom to ask, each time anew
/// @param turns decides when a request may start
public record RecordingClient(
    ClusterDirectory cluster, Recorder recorder, String token, Supplier<Node> nodes, Turns turns) {
  static final int TIMEOUT_SECONDS = 120;

  /// Runs a request when the load allows it, which is never in a quiet period.
  public interface Turns {
    Call take(Supplier<Call> request);
  }

  public static ObjectNode object() {
    return JsonMapper.shared().createObjectNode();
  }

  public RecordingClient as(String otherToken) {
    return new RecordingClient(cluster, recorder, otherToken, nodes, turns);
  }

  public Call ask(CallKind purpose, String subject, JsonNode request) {
    return turns.take(() -> {
      Node node = nodes.get();
      HttpRequest.Builder http = cluster.request(node, purpose.path(subject, request));
      if (purpose.posts()) {
        http.POST(HttpRequest.BodyPublishers.ofString(request.toString(), UTF_8));
      } else if (purpose == CallKind.HTTP_PUT) {
        http.header(
                request.has("tag") ? "If-Match" : "If-None-Match",
                request.path("tag").asString("*"))
            .PUT(HttpRequest.BodyPublishers.ofString(request.path("text").asString(), UTF_8));
      }
      long sentMicros = recorder.nowMicros();
      var answer = cluster.send(http, token).join();
      return record(purpose, node.name(), subject, request, sentMicros, answer);
    });
  }

  /// Asks one node after another until one gives an answer other than 503, or two minutes have
  /// passed.
  public Call askWithRetries(CallKind purpose, String subject, JsonNode request) {
    long deadlineMicros = recorder.after(TIMEOUT_SECONDS);
    Call call = ask(purpose, subject, request);
    while (call.wasUnavailable() && recorder.nowMicros() < deadlineMicros) {
      recorder.sleep(0.2);
      call = ask(purpose, subject, request);
    }
    return call;
  }

  /// Puts on record a request that has just been answered.
  public Call record(
      CallKind purpose,
      String node,
      String subject,
      JsonNode request,
      long sentMicros,
      ClusterDirectory.Answer answer) {
    var call =
        new Call(
            purpose,
            node,
            subject,
            request.deepCopy(),
            sentMicros,
            recorder.nowMicros(),
            answer.status(),
            answer.body());
    recorder.add(call);
    return call;
  }
}
