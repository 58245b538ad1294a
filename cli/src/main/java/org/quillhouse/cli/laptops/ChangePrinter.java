package org.quillhouse.cli.laptops;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.concurrent.Executor;
import org.quillhouse.sync.laptop.StoryWatcher;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;
import tools.jackson.core.io.JsonStringEncoder;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// Prints the `changed` events of one story on one laptop. They outnumber all other lines by
/// hundreds to one, so what they have in common is turned into JSON only once.
final class ChangePrinter implements StoryWatcher {
  private final JsonLineWriter output;
  private final Executor loop;
  private final byte[] start;

  /// @param shared the fields that every event has
  ChangePrinter(JsonLineWriter output, Executor loop, ObjectNode shared) {
    this.output = output;
    this.loop = loop;
    byte[] json = JsonMapper.shared().writeValueAsBytes(shared);
    start = Arrays.copyOf(json, json.length - "}".length());
  }

  @Override
  public void changed(int at, int deleted, String inserted) {
    print(at, deleted, inserted, "\"}\n");
  }

  @Override
  public void onMerged(History history, Version before) {}

  @Override
  public void changedInPart(int at, int deleted, String inserted) {
    print(at, deleted, inserted, "\",\"more\":true}\n");
  }

  private void print(int at, int deleted, String inserted, String end) {
    var rest = new StringBuilder(64);
    rest.append(",\"at\":").append(at).append(",\"deleted\":").append(deleted);
    JsonStringEncoder.getInstance().quoteAsString(inserted, rest.append(",\"inserted\":\""));
    output.printSoon(loop, start, rest.append(end).toString().getBytes(UTF_8));
  }
}
