package org.quillhouse.trials.bench.text;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.SetupException;
import tools.jackson.databind.JsonNode;

/// One run of a kit that measures published CRDT libraries on the same cases.
///
/// In the kit's folder, `npm run -s quick` must write `quick.json`, with a `table` of `case`,
/// `peer` and `median`; and `reconnect.json`, the big story that it used: `base`, and the splices
/// `a` of the desk and `b` of the reporter.
record RivalResults(JsonNode table, BigStory story) {
  record Rival(String name, double median) {}

  static RivalResults run(Path folder, Path traces) throws IOException, InterruptedException {
    var command =
        new ProcessBuilder("npm", "run", "-s", "quick")
            .directory(folder.toFile())
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    command.environment().put("TRACES", traces.toAbsolutePath().toString());
    if (command.start().waitFor() != 0) {
      throw new SetupException("the yardstick in " + folder + " failed");
    }
    JsonNode story = Json.read(folder.resolve("reconnect.json"), JsonNode.class);
    return new RivalResults(
        Json.read(folder.resolve("quick.json"), JsonNode.class).required("table"),
        new BigStory(
            story.required("base").stringValue(),
            splices(story.required("a")),
            splices(story.required("b"))));
  }

  /// The rival with the lowest figure in the case of this name.
  Rival best(String name) {
    return table
        .valueStream()
        .filter(row -> row.required("case").stringValue().equals(name))
        .map(
            row -> new Rival(row.required("peer").stringValue(), row.required("median").asDouble()))
        .min(Comparator.comparingDouble(Rival::median))
        .orElseThrow(() -> new SetupException("the yardstick has no case called " + name));
  }

  private static List<TypedSplice> splices(JsonNode list) {
    return list.valueStream()
        .map(splice ->
            new TypedSplice(
                splice.required(0).intValue(),
                splice.required(1).intValue(),
                splice.required(2).stringValue(),
                splice.path(3).asInt(0) % BigStory.TYPISTS))
        .toList();
  }
}
