package org.quillhouse.trials.bench.relay;

import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.json.JsonMapper;

/// The few HTTP answers by which a benchmark starts, meters and checks the relay as it does a node.
final class RelayPages {
  private static final Pattern OF_STORY = Pattern.compile("/api/stories/([^/]+)/(homes|text).*");

  private RelayPages() {}

  static Optional<String> answer(Relay relay, String path) {
    Matcher ofStory = OF_STORY.matcher(path);
    if (ofStory.matches()) {
      RelayStory story = relay.story(ofStory.group(1));
      return Optional.of(
          ofStory.group(2).equals("text")
              ? story.text()
              : JsonMapper.shared().writeValueAsString(Map.of("homes", relay.homesOf(story))));
    }
    return switch (path) {
      case "/ready" -> relay.streams().isLinked() ? Optional.of("") : Optional.empty();
      case "/metrics" ->
          ProcessHandle.current()
              .info()
              .totalCpuDuration()
              .map(cpu -> "process_cpu_time_ns_total " + cpu.toNanos() + "\n");
      default -> Optional.empty();
    };
  }
}
