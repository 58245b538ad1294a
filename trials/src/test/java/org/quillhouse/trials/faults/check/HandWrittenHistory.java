package org.quillhouse.trials.faults.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.quillhouse.trials.cluster.LaptopsDriver;
import org.quillhouse.trials.faults.history.CallKind;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.history.HistoryEntry;
import org.quillhouse.trials.faults.history.Sha256;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// A record of one story, written by hand. Each step takes a millisecond.
final class HandWrittenHistory {
  private static final String STORY = "verdict";

  private final List<HistoryEntry> entries = new ArrayList<>();
  private final Map<String, Long> lastEdit = new HashMap<>();
  private long nowMicros;

  /// Starts a laptop with the story open, as one that had a copy already.
  HandWrittenHistory start(String laptop) {
    exchange(LaptopsDriver.request(laptop, "start", "offline", true), object());
    exchange(LaptopsDriver.request(laptop, "open", "story", STORY, "watch", true), object());
    return exchange(LaptopsDriver.request(laptop, "online"), object());
  }

  HandWrittenHistory firstOpens(String laptop, String text) {
    exchange(LaptopsDriver.request(laptop, "start"), object());
    exchange(LaptopsDriver.request(laptop, "open", "story", STORY), object());
    return shows(laptop, text);
  }

  /// `view` is the laptop's text, with what it types in brackets: `a[b]c`.
  HandWrittenHistory types(String laptop, String view) {
    int from = view.indexOf('[');
    int to = view.indexOf(']');
    return exchange(
        LaptopsDriver.request(laptop, "type", "story", STORY, "text", view.substring(from + 1, to)),
        object()
            .put("edit", lastEdit.merge(laptop, 1L, Long::sum))
            .put("at", from)
            .put("left", view.substring(Math.max(0, from - 1), from))
            .put("right", view.substring(to + 1, Math.min(view.length(), to + 2))));
  }

  /// `view` is the laptop's text, with what it deletes in brackets.
  HandWrittenHistory deletes(String laptop, String view) {
    String deleted = view.substring(view.indexOf('[') + 1, view.indexOf(']'));
    return exchange(
        LaptopsDriver.request(laptop, "delete", "story", STORY, "count", deleted.length()),
        object()
            .put("edit", lastEdit.merge(laptop, 1L, Long::sum))
            .put("at", view.indexOf('['))
            .put("deleted", deleted));
  }

  HandWrittenHistory diesTyping(String laptop, String text) {
    return add(new HistoryEntry.Unanswered(
            tick(), LaptopsDriver.request(laptop, "type", "story", STORY, "text", text)))
        .dies(laptop, lastEdit.getOrDefault(laptop, 0L));
  }

  HandWrittenHistory dies(String laptop, long lastEditOnDisk) {
    lastEdit.put(laptop, lastEditOnDisk);
    return add(new HistoryEntry.LaptopsKilled(tick(), List.of(laptop)));
  }

  HandWrittenHistory saved(String laptop) {
    return event(event(laptop, "saved").put("edit", lastEdit.getOrDefault(laptop, 0L)));
  }

  HandWrittenHistory round(String fault) {
    return add(new HistoryEntry.Round(tick(), fault));
  }

  HandWrittenHistory refusedForNow(String laptop) {
    return event(event(laptop, "refused").put("retryable", true));
  }

  HandWrittenHistory delayed(String laptop) {
    return event(event(laptop, "delayed"));
  }

  HandWrittenHistory refusedForGood(String laptop) {
    return event(event(laptop, "refused").put("retryable", false));
  }

  HandWrittenHistory hears(String laptop, int at, int deleted, String inserted) {
    return event(
        event(laptop, "changed").put("at", at).put("deleted", deleted).put("inserted", inserted));
  }

  HandWrittenHistory shows(String laptop, String text) {
    return exchange(
        LaptopsDriver.request(laptop, "text", "story", STORY), object().put("text", text));
  }

  HandWrittenHistory read(int status, String body) {
    return add(new HistoryEntry.Read("n1", STORY, tick(), tick(), status, body));
  }

  HandWrittenHistory sets(String name, String laptop, String value, String was) {
    return exchange(
        LaptopsDriver.request(laptop, "field", "story", STORY, "name", name, "value", value),
        object().put("edit", lastEdit.merge(laptop, 1L, Long::sum)).put("was", was));
  }

  /// The request and the answer are JSON with single quotes, if they are JSON.
  HandWrittenHistory calls(CallKind purpose, String request, int status, String answer) {
    return calls(purpose, STORY, request, status, answer);
  }

  HandWrittenHistory calls(
      CallKind purpose, String subject, String request, int status, String answer) {
    return add(
        new HistoryEntry.Call(
            purpose,
            "n1",
            subject,
            JsonMapper.shared().readTree(request.replace('\'', '"')),
            tick(),
            tick(),
            status,
            answer.replace('\'', '"')));
  }

  HandWrittenHistory revoked(Map<String, String> unconfirmed) {
    return calls(CallKind.REVOKE, "{}", 200, "")
        .add(new HistoryEntry.Revoked(STORY, tick(), unconfirmed));
  }

  HandWrittenHistory equivocates(String... contents) {
    return add(new HistoryEntry.Forged(STORY, tick(), List.of(contents)));
  }

  HandWrittenHistory equivocationSaved(String content) {
    return add(new HistoryEntry.ForgerySaved(STORY, tick(), content));
  }

  HandWrittenHistory disks(String... texts) {
    return add(new HistoryEntry.Disks(STORY, tick(), byNode(List.of(texts))));
  }

  HandWrittenHistory quiet() {
    return add(new HistoryEntry.Quiet(tick()));
  }

  HandWrittenHistory look(String... texts) {
    return lookAtUnchanged(0, texts);
  }

  /// The last of the copies says that it changed this long ago.
  HandWrittenHistory lookAtUnchanged(double seconds, String... texts) {
    var changed = Map.of("n" + texts.length, nowMicros - (long) (seconds * 1e6));
    return add(
        new HistoryEntry.Look(
            STORY,
            tick(),
            tick(),
            byNode(List.of(texts).stream().map(Sha256::of).toList()),
            changed));
  }

  HandWrittenHistory settled() {
    return add(new HistoryEntry.Settled(tick()));
  }

  HandWrittenHistory after(double seconds) {
    nowMicros += (long) (seconds * 1e6);
    return this;
  }

  HandWrittenHistory add(HistoryEntry entry) {
    entries.add(entry);
    return this;
  }

  /// The promises that are broken if the story ends up as `text`. Entries go through JSON first.
  Set<Guarantee> endingAs(String text) {
    add(new HistoryEntry.LastText(STORY, text));
    var checker = new Checker();
    for (HistoryEntry entry : entries) {
      String line = JsonMapper.shared().writerFor(HistoryEntry.class).writeValueAsString(entry);
      checker.take(JsonMapper.shared().readValue(line, HistoryEntry.class));
    }
    return checker.verdict().brokenPromises();
  }

  private static Map<String, String> byNode(List<String> copies) {
    var byNode = new TreeMap<String, String>();
    copies.forEach(copy -> byNode.put("n" + (byNode.size() + 1), copy));
    return byNode;
  }

  private HandWrittenHistory exchange(JsonNode request, JsonNode reply) {
    return add(new HistoryEntry.Exchange(tick(), tick(), request, reply));
  }

  private HandWrittenHistory event(JsonNode event) {
    return add(new HistoryEntry.Event(tick(), event));
  }

  private static ObjectNode event(String laptop, String kind) {
    return object().put("laptop", laptop).put("event", kind).put("story", STORY);
  }

  private static ObjectNode object() {
    return JsonMapper.shared().createObjectNode();
  }

  private long tick() {
    nowMicros += 1000;
    return nowMicros;
  }
}
