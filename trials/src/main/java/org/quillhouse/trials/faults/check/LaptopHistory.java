package org.quillhouse.trials.faults.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/// Follows one laptop through the record, in the order of its output. It turns what the laptop said
/// into edits and views of stories, and checks what can be told from this laptop alone.
final class LaptopHistory {
  private final String name;
  private final Function<String, StoryHistory> stories;
  private final Findings findings;
  private final RoundCosts costs;
  private final Map<String, Ledger> ledgers = new HashMap<>();
  private final Set<String> everOpened = new HashSet<>();
  private final Set<String> watched = new HashSet<>();
  private final Map<String, Mirror> mirrors = new HashMap<>();

  /// Stories just opened with no copy, whose first text must be fresh as of the time of asking.
  private final Map<String, Long> firstOpenMicros = new HashMap<>();

  private Sitting sitting;
  private int disk;
  private boolean offline;

  LaptopHistory(
      String name, Function<String, StoryHistory> stories, Findings findings, RoundCosts costs) {
    this.name = name;
    this.stories = stories;
    this.findings = findings;
    this.costs = costs;
    sitting = new Sitting(name, disk, false);
  }

  void take(Entry.Exchange exchange) {
    JsonNode request = exchange.request();
    JsonNode reply = exchange.reply();
    String action = request.path("do").asString();
    String story = request.path("story").asString("");
    findings.checked(Promise.STAYS_UP, 1);
    if (reply.has("error")) {
      // The load does not know a story's text for sure, so only its positions may be wrong.
      if (!request.has("at") && !request.has("after") && !request.has("count")) {
        findings.broken(Promise.STAYS_UP, request + " got " + reply);
      }
      return;
    }
    switch (action) {
      case "start" -> {
        sitting = new Sitting(name, disk, request.path("only").asBoolean(false));
        offline = request.path("offline").asBoolean(false);
      }
      case "offline" -> {
        offline = true;
        ledgers.values().forEach(Ledger::wentOffline);
      }
      case "online" -> offline = false;
      case "open" -> opened(story, request.path("watch").asBoolean(false), exchange.sentMicros());
      case "close" -> {
        watched.remove(story);
        mirrors.remove(story);
      }
      case "type" -> typed(story, exchange);
      case "delete", "backspace" -> deleted(story, exchange);
      case "field" -> {
        Edit edit = edit(false, "", exchange);
        ledger(story).add(edit);
        fieldSet(story, edit, request, reply.path("was").asString(""));
      }
      case "text" -> showed(story, exchange);
      case "digest" -> compareMirror(story, reply.path("sha256").asString());
      default -> {}
    }
  }

  void take(Entry.Unanswered unanswered) {
    JsonNode request = unanswered.request();
    String story = request.path("story").asString("");
    switch (request.path("do").asString()) {
      case "open" -> everOpened.add(story);
      case "type" -> {
        String text = request.path("text").asString();
        stories.apply(story).edits.add(new Edit(sitting, true, text, unanswered.sentMicros()));
      }
      case "field" ->
          fieldSet(story, new Edit(sitting, false, "", unanswered.sentMicros()), request, "");
      case "delete", "backspace" ->
          findings.broken(Promise.STAYS_UP, "no reply says what was deleted by " + request);
      default -> {}
    }
  }

  void take(Entry.Event entry) {
    JsonNode event = entry.event();
    String story = event.path("story").asString("");
    switch (event.path("event").asString()) {
      case "saved" -> ledger(story).saved(event.path("edit").asLong(), entry.atMicros());
      case "changed" -> changed(story, event, entry.atMicros());
      case "refused" -> {
        costs.refused(entry.atMicros());
        if (costs.isUnderAttack(entry.atMicros())) {
          findings.broken(Promise.OWN_SHARE, "an honest laptop was refused: " + event);
        }
        if (!event.path("retryable").asBoolean(false)) {
          findings.broken(Promise.NO_SILENT_LOSS, "honest edits were refused for good: " + event);
        }
      }
      default -> {}
    }
  }

  void killed(long atMicros) {
    sitting.killedMicros = Math.min(sitting.killedMicros, atMicros);
    watched.clear();
    mirrors.clear();
    firstOpenMicros.clear();
  }

  void replaced() {
    disk++;
    ledgers.clear();
  }

  void settled() {
    ledgers.values().forEach(Ledger::settled);
  }

  private void opened(String story, boolean watch, long sentMicros) {
    if (everOpened.add(story) && !offline) {
      firstOpenMicros.put(story, sentMicros);
    }
    if (watch) {
      watched.add(story);
    }
  }

  private void typed(String story, Entry.Exchange exchange) {
    Edit edit = edit(true, exchange.request().path("text").asString(), exchange);
    edit.left = neighbour(exchange.reply().path("left").asString());
    edit.right = neighbour(exchange.reply().path("right").asString());
    add(story, edit);
    int at = exchange.reply().path("at").asInt();
    Mirror mirror = mirrors.get(story);
    if (mirror != null && fits(story, mirror, at, 0, edit)) {
      boolean between = mirror.at(at - 1) == edit.left && mirror.at(at) == edit.right;
      mirror.insert(at, edit.text);
      if (!between) {
        mirrorBroke(Promise.TRUE_EVENTS, story, edit + " names other neighbours");
      }
    }
  }

  private void deleted(String story, Entry.Exchange exchange) {
    Edit edit = edit(false, exchange.reply().path("deleted").asString(), exchange);
    add(story, edit);
    int count = exchange.request().path("count").asInt();
    if (edit.text.codePointCount(0, edit.text.length()) != count) {
      findings.broken(Promise.EXACT_DELETES, story + ": " + edit + " did not delete " + count);
    }
    int at = exchange.reply().path("at").asInt();
    Mirror mirror = mirrors.get(story);
    if (mirror != null
        && fits(story, mirror, at, count, edit)
        && !mirror.delete(at, count).equals(edit.text)) {
      mirrorBroke(Promise.EXACT_DELETES, story, edit + " took characters that were not at " + at);
    }
  }

  private void fieldSet(String story, Edit edit, JsonNode request, String was) {
    String name = request.path("name").asString();
    String value = request.path("value").asString();
    stories.apply(story).fieldChanges.add(new StoryHistory.FieldChange(edit, name, value, was));
  }

  private Edit edit(boolean inserts, String text, Entry.Exchange exchange) {
    var edit = new Edit(sitting, inserts, text, exchange.sentMicros());
    edit.repliedMicros = exchange.repliedMicros();
    edit.number = exchange.reply().path("edit").asLong();
    return edit;
  }

  private void add(String story, Edit edit) {
    stories.apply(story).edits.add(edit);
    ledger(story).add(edit);
    if (!offline && !sitting.pinned) {
      costs.add(edit);
    }
  }

  private void showed(String story, Entry.Exchange exchange) {
    String text = exchange.reply().path("text").asString();
    Long openMicros = firstOpenMicros.remove(story);
    long askedMicros = openMicros == null ? exchange.sentMicros() : openMicros;
    stories
        .apply(story)
        .views
        .add(
            new View(
                name + "'s text",
                sitting,
                openMicros != null,
                askedMicros,
                exchange.repliedMicros(),
                text));
    if (watched.contains(story)) {
      compareMirror(story, Sha256.of(text));
      mirrors.computeIfAbsent(story, _ -> new Mirror(text));
    }
  }

  private void changed(String story, JsonNode event, long atMicros) {
    String inserted = event.path("inserted").asString();
    if (!inserted.isEmpty()) {
      stories.apply(story).arrivals.add(new StoryHistory.Arrival(sitting, atMicros, inserted));
    }
    int at = event.path("at").asInt();
    int deleted = event.path("deleted").asInt();
    Mirror mirror = mirrors.get(story);
    if (mirror != null && fits(story, mirror, at, deleted, event)) {
      findings.checked(Promise.TRUE_EVENTS, 1);
      mirror.delete(at, deleted);
      mirror.insert(at, inserted);
    }
  }

  private boolean fits(String story, Mirror mirror, int at, int count, Object change) {
    boolean fits = at >= 0 && count >= 0 && at + count <= mirror.length();
    if (!fits) {
      mirrorBroke(Promise.TRUE_EVENTS, story, change + " is outside the text");
    }
    return fits;
  }

  private void compareMirror(String story, String sha256) {
    Mirror mirror = mirrors.get(story);
    if (mirror != null && !Sha256.of(mirror.text()).equals(sha256)) {
      mirrorBroke(Promise.TRUE_EVENTS, story, "its text is another");
    }
  }

  private void mirrorBroke(Promise promise, String story, String how) {
    mirrors.remove(story);
    findings.broken(promise, "%s: going by %s's events, %s".formatted(story, name, how));
  }

  private Ledger ledger(String story) {
    return ledgers.computeIfAbsent(story, _ -> new Ledger(story, findings));
  }

  private static int neighbour(String character) {
    return character.isEmpty() ? Edit.EDGE : character.codePointAt(0);
  }
}
