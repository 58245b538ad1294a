package org.quillhouse.trials.faults.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.quillhouse.trials.cluster.Laptops;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// A record of one story, written by hand. Each step takes a millisecond.
final class HandRecord {
  private static final String STORY = "verdict";

  private final List<Entry> entries = new ArrayList<>();
  private final Map<String, Long> lastEdit = new HashMap<>();
  private long nowMicros;

  /// Starts a laptop with the story open, as one that had a copy already.
  HandRecord start(String laptop) {
    exchange(Laptops.request(laptop, "start", "offline", true), object());
    exchange(Laptops.request(laptop, "open", "story", STORY, "watch", true), object());
    return exchange(Laptops.request(laptop, "online"), object());
  }

  HandRecord firstOpens(String laptop, String text) {
    exchange(Laptops.request(laptop, "start"), object());
    exchange(Laptops.request(laptop, "open", "story", STORY), object());
    return shows(laptop, text);
  }

  /// `view` is the laptop's text, with what it types in brackets: `a[b]c`.
  HandRecord types(String laptop, String view) {
    int from = view.indexOf('[');
    int to = view.indexOf(']');
    return exchange(
        Laptops.request(laptop, "type", "story", STORY, "text", view.substring(from + 1, to)),
        object()
            .put("edit", lastEdit.merge(laptop, 1L, Long::sum))
            .put("at", from)
            .put("left", view.substring(Math.max(0, from - 1), from))
            .put("right", view.substring(to + 1, Math.min(view.length(), to + 2))));
  }

  /// `view` is the laptop's text, with what it deletes in brackets.
  HandRecord deletes(String laptop, String view) {
    String deleted = view.substring(view.indexOf('[') + 1, view.indexOf(']'));
    return exchange(
        Laptops.request(laptop, "delete", "story", STORY, "count", deleted.length()),
        object()
            .put("edit", lastEdit.merge(laptop, 1L, Long::sum))
            .put("at", view.indexOf('['))
            .put("deleted", deleted));
  }

  HandRecord diesTyping(String laptop, String text) {
    return add(new Entry.Unanswered(
            tick(), Laptops.request(laptop, "type", "story", STORY, "text", text)))
        .dies(laptop, lastEdit.getOrDefault(laptop, 0L));
  }

  HandRecord dies(String laptop, long lastEditOnDisk) {
    lastEdit.put(laptop, lastEditOnDisk);
    return add(new Entry.LaptopsKilled(tick(), List.of(laptop)));
  }

  HandRecord saved(String laptop) {
    return event(event(laptop, "saved").put("edit", lastEdit.getOrDefault(laptop, 0L)));
  }

  HandRecord round(String fault) {
    return add(new Entry.Round(tick(), fault));
  }

  HandRecord refusedForNow(String laptop) {
    return event(event(laptop, "refused").put("retryable", true));
  }

  HandRecord refusedForGood(String laptop) {
    return event(event(laptop, "refused").put("retryable", false));
  }

  HandRecord hears(String laptop, int at, int deleted, String inserted) {
    return event(
        event(laptop, "changed").put("at", at).put("deleted", deleted).put("inserted", inserted));
  }

  HandRecord shows(String laptop, String text) {
    return exchange(Laptops.request(laptop, "text", "story", STORY), object().put("text", text));
  }

  HandRecord read(int status, String body) {
    return add(new Entry.Read("n1", STORY, tick(), tick(), status, body));
  }

  HandRecord sets(String name, String laptop, String value, String was) {
    return exchange(
        Laptops.request(laptop, "field", "story", STORY, "name", name, "value", value),
        object().put("edit", lastEdit.merge(laptop, 1L, Long::sum)).put("was", was));
  }

  /// The request and the answer are JSON with single quotes, if they are JSON.
  HandRecord calls(Purpose purpose, String request, int status, String answer) {
    return add(
        new Entry.Call(
            purpose,
            "n1",
            STORY,
            JsonMapper.shared().readTree(request.replace('\'', '"')),
            tick(),
            tick(),
            status,
            answer.replace('\'', '"')));
  }

  HandRecord revoked(Map<String, String> unconfirmed) {
    return calls(Purpose.REVOKE, "{}", 200, "").add(new Entry.Revoked(STORY, tick(), unconfirmed));
  }

  HandRecord forges(String... contents) {
    return add(new Entry.Forged(STORY, tick(), List.of(contents)));
  }

  HandRecord forgerySaved(String content) {
    return add(new Entry.ForgerySaved(STORY, tick(), content));
  }

  HandRecord disks(String... texts) {
    return add(new Entry.Disks(STORY, tick(), byNode(List.of(texts))));
  }

  HandRecord quiet() {
    return add(new Entry.Quiet(tick()));
  }

  HandRecord look(String... texts) {
    return lookAtUnchanged(0, texts);
  }

  /// The last of the copies says that it changed this long ago.
  HandRecord lookAtUnchanged(double seconds, String... texts) {
    var changed = Map.of("n" + texts.length, nowMicros - (long) (seconds * 1e6));
    return add(
        new Entry.Look(
            STORY,
            tick(),
            tick(),
            byNode(List.of(texts).stream().map(Sha256::of).toList()),
            changed));
  }

  HandRecord settled() {
    return add(new Entry.Settled(tick()));
  }

  HandRecord after(double seconds) {
    nowMicros += (long) (seconds * 1e6);
    return this;
  }

  HandRecord add(Entry entry) {
    entries.add(entry);
    return this;
  }

  /// The promises that are broken if the story ends up as `text`. Entries go through JSON first.
  Set<Promise> endingAs(String text) {
    add(new Entry.LastText(STORY, text));
    var checker = new Checker();
    for (Entry entry : entries) {
      String line = JsonMapper.shared().writerFor(Entry.class).writeValueAsString(entry);
      checker.take(JsonMapper.shared().readValue(line, Entry.class));
    }
    return checker.verdict().brokenPromises();
  }

  private static Map<String, String> byNode(List<String> copies) {
    var byNode = new TreeMap<String, String>();
    copies.forEach(copy -> byNode.put("n" + (byNode.size() + 1), copy));
    return byNode;
  }

  private HandRecord exchange(JsonNode request, JsonNode reply) {
    return add(new Entry.Exchange(tick(), tick(), request, reply));
  }

  private HandRecord event(JsonNode event) {
    return add(new Entry.Event(tick(), event));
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
