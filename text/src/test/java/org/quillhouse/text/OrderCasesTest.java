package org.quillhouse.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// Cases recorded from an independent implementation of the tie rule, where they are to hand.
class OrderCasesTest {
  @Test
  void anIndependentImplementationGetsTheSameTexts() throws IOException {
    Path file = Path.of(System.getProperty("quillhouse.root"), "test-data/order-cases.jsonl");
    assumeTrue(Files.exists(file), "skipped, since there is no " + file);
    for (String line : Files.readAllLines(file)) {
      JsonNode recorded = JsonMapper.shared().readTree(line);
      Desk desk = Desk.withText("");
      for (JsonNode step : recorded.get("steps")) {
        Desk.Person person = desk.person(name(step.get(1)));
        int at = step.get(2).intValue();
        switch (step.get(0).stringValue()) {
          case "insert" -> person.type(at, step.get(3).stringValue());
          case "delete" -> person.delete(at, at + step.get(3).intValue());
          default -> person.receive(desk.person(name(step.get(2))));
        }
      }
      assertThat(desk.agreedText()).as(line).isEqualTo(recorded.get("text").stringValue());
    }
  }

  private static String name(JsonNode index) {
    return "author-%03d".formatted(index.intValue());
  }
}
