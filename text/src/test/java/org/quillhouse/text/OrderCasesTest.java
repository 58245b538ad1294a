package org.quillhouse.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// 300 histories recorded from an independent, naive implementation of the tie rule. The TypeScript
/// version replays them too. In each, the `authors` start empty, with ids in the order of their
/// indexes.
class OrderCasesTest {
  @Test
  void anIndependentImplementationGetsTheSameTexts() throws IOException {
    Path file = Path.of("src/test/resources/order-cases.jsonl");
    for (String line : Files.readAllLines(file)) {
      JsonNode recorded = JsonMapper.shared().readTree(line);
      ReplicaGroup group = ReplicaGroup.withText("");
      for (JsonNode step : recorded.get("steps")) {
        ReplicaGroup.Person person = group.person(name(step.get(1)));
        int at = step.get(2).intValue();
        switch (step.get(0).stringValue()) {
          case "insert" -> person.type(at, step.get(3).stringValue());
          case "delete" -> person.delete(at, at + step.get(3).intValue());
          default -> person.receive(group.person(name(step.get(2))));
        }
      }
      assertThat(group.agreedText()).as(line).isEqualTo(recorded.get("text").stringValue());
    }
  }

  private static String name(JsonNode index) {
    return "author-%03d".formatted(index.intValue());
  }
}
