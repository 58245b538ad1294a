package org.quillhouse.trials.faults.workload;

import org.quillhouse.trials.faults.history.CallKind;
import org.quillhouse.trials.faults.history.HistoryEntry.Call;
import org.quillhouse.trials.faults.rig.RecordingClient;
import tools.jackson.databind.JsonNode;

/// A customer of the feed, who takes each page from another node and fetches the words of its last
/// item. One thread calls it.
public final class FeedClient {
  private static final int DELAY_SECONDS = 5;

  /// How a reading of the feed ended.
  enum Poll {
    WHOLE,
    ITEMS_DELAYED,
    FAILED
  }

  private final RecordingClient client;
  private final String name;
  private String cursor;

  public FeedClient(RecordingClient client, String name, String cursor) {
    this.client = client;
    this.name = name;
    this.cursor = cursor;
  }

  /// Reads to the end of the feed.
  Poll poll() {
    while (true) {
      Call call =
          client.askWithRetries(
              CallKind.FEED, name, RecordingClient.object().put("cursor", cursor));
      if (call.status() != 200) {
        return Poll.FAILED;
      }
      JsonNode page = call.json();
      page.path("items").valueStream().reduce((_, last) -> last).ifPresent(this::fetch);
      cursor = page.path("cursor").asString();
      if (!page.path("more").asBoolean()) {
        return page.path("delayed").asInt(0) == 0 ? Poll.WHOLE : Poll.ITEMS_DELAYED;
      }
    }
  }

  /// Polls until no item is delayed, and says whether that was so within five seconds of the first
  /// poll's end. A poll that fails is not tried again.
  public boolean catchUp() {
    Poll last = poll();
    long deadlineMicros = client.recorder().after(DELAY_SECONDS);
    while (last == Poll.ITEMS_DELAYED && client.recorder().nowMicros() < deadlineMicros) {
      client.recorder().sleep(0.2);
      last = poll();
    }
    return last == Poll.WHOLE;
  }

  private void fetch(JsonNode item) {
    String id = item.path("id").asString();
    client.ask(
        CallKind.WORDS, item.path("story").asString(), RecordingClient.object().put("id", id));
  }
}
