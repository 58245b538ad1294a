package org.quillhouse.cli.laptops;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.quillhouse.laptop.LaptopPool;
import org.quillhouse.sync.Names;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/// Parses request lines, and adds each to its laptop's [RequestQueue]. One thread calls it.
final class RequestDispatcher {
  private static final JsonMapper JSON =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxStringLength(LineReader.MAX_BYTES).build())
                  .build())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private final Path dir;
  private final LaptopPool pool;
  private final JsonLineWriter output;
  private final Map<String, RequestQueue> queues = new HashMap<>();

  RequestDispatcher(Path dir, LaptopPool pool, JsonLineWriter output) {
    this.dir = dir;
    this.pool = pool;
    this.output = output;
  }

  /// Returns when the input has ended and every request has had its reply.
  void serve(InputStream in) throws IOException, InterruptedException {
    var lines = new LineReader(in);
    for (byte[] line = lines.next(); line != null; line = lines.next()) {
      dispatch(new JsonRequest(parse(line), line.length));
    }
    long endedAtNanos = System.nanoTime();
    for (RequestQueue queue : queues.values()) {
      queue.finish(endedAtNanos);
    }
  }

  private void dispatch(JsonRequest request) throws InterruptedException {
    if (!request.json().isObject()) {
      boolean tooLong = request.bytes() > LineReader.MAX_BYTES;
      output.print(request.error(tooLong ? "the line is too long" : "not a JSON object", false));
      return;
    }
    String name = request.json().path("laptop").stringValue("");
    RequestQueue queue = queues.get(name);
    if (queue == null) {
      if (!Names.isValid(name)) {
        output.print(request.error("\"laptop\" must be " + Names.RULE, false));
        return;
      }
      queue = new RequestQueue(new HostedLaptop(name, dir.resolve(name), pool, output), output);
      queues.put(name, queue);
    }
    queue.add(request);
  }

  private static JsonNode parse(byte[] line) {
    try {
      return line.length > LineReader.MAX_BYTES ? MissingNode.getInstance() : JSON.readTree(line);
    } catch (JacksonException _) {
      return MissingNode.getInstance();
    }
  }
}
