package org.quillhouse.cli.laptops;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.quillhouse.laptop.Fleet;
import org.quillhouse.sync.Names;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/// Reads requests, and puts each through to its laptop's [Lane]. For one thread.
final class Switchboard {
  private static final JsonMapper JSON =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxStringLength(Lines.MAX_BYTES).build())
                  .build())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private final Path dir;
  private final Fleet fleet;
  private final Output output;
  private final Map<String, Lane> lanes = new HashMap<>();

  Switchboard(Path dir, Fleet fleet, Output output) {
    this.dir = dir;
    this.fleet = fleet;
    this.output = output;
  }

  /// Returns when the input has ended and every request has had its reply.
  void serve(InputStream in) throws IOException, InterruptedException {
    var lines = new Lines(in);
    for (byte[] line = lines.next(); line != null; line = lines.next()) {
      putThrough(new Order(parse(line), line.length));
    }
    long endedAtNanos = System.nanoTime();
    for (Lane lane : lanes.values()) {
      lane.finish(endedAtNanos);
    }
  }

  private void putThrough(Order order) throws InterruptedException {
    if (!order.json().isObject()) {
      boolean tooLong = order.bytes() > Lines.MAX_BYTES;
      output.print(order.error(tooLong ? "the line is too long" : "not a JSON object", false));
      return;
    }
    String name = order.json().path("laptop").stringValue("");
    Lane lane = lanes.get(name);
    if (lane == null) {
      if (!Names.isValid(name)) {
        output.print(order.error("\"laptop\" must be " + Names.RULE, false));
        return;
      }
      lane = new Lane(new HostedLaptop(name, dir.resolve(name), fleet, output), output);
      lanes.put(name, lane);
    }
    lane.add(order);
  }

  private static JsonNode parse(byte[] line) {
    try {
      return line.length > Lines.MAX_BYTES ? MissingNode.getInstance() : JSON.readTree(line);
    } catch (JacksonException _) {
      return MissingNode.getInstance();
    }
  }
}
