package org.quillhouse.trials.faults.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.quillhouse.trials.faults.history.EditNumbering;
import org.quillhouse.trials.faults.history.Findings;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.history.HistoryEntry;
import org.quillhouse.trials.faults.history.LaptopLife;
import org.quillhouse.trials.faults.history.ObservedText;
import org.quillhouse.trials.faults.history.RecordedEdit;
import org.quillhouse.trials.faults.history.Sha256;
import org.quillhouse.trials.faults.history.StoryHistory;
import org.quillhouse.trials.faults.history.WatcherText;
import tools.jackson.databind.JsonNode;

/// Follows one laptop through the record, in the order of its output. It turns what the laptop said
/// into edits and views of stories, and checks what can be told from this laptop alone.
final class LaptopHistory {
  private final String name;
  private final Function<String, StoryHistory> stories;
  private final Findings findings;
  private final RoundLatencies latencies;
  private final Map<String, EditNumbering> numberings = new HashMap<>();
  private final Set<String> everOpened = new HashSet<>();
  private final Set<String> watched = new HashSet<>();
  private final Map<String, WatcherText> watcherTexts = new HashMap<>();

  /// Stories just opened with no copy, whose first text must be fresh as of the time of asking.
  private final Map<String, Long> firstOpenMicros = new HashMap<>();

  private LaptopLife life;
  private int disk;
  private boolean offline;

  LaptopHistory(
      String name,
      Function<String, StoryHistory> stories,
      Findings findings,
      RoundLatencies latencies) {
    this.name = name;
    this.stories = stories;
    this.findings = findings;
    this.latencies = latencies;
    life = new LaptopLife(name, disk, false);
  }

  void take(HistoryEntry.Exchange exchange) {
    JsonNode request = exchange.request();
    JsonNode reply = exchange.reply();
    String action = request.path("do").asString();
    String story = request.path("story").asString("");
    findings.checked(Guarantee.STAYS_UP, 1);
    if (reply.has("error")) {
      // The load does not know a story's text for sure, so only its positions may be wrong.
      if (!request.has("at") && !request.has("after") && !request.has("count")) {
        findings.broken(Guarantee.STAYS_UP, request + " got " + reply);
      }
      return;
    }
    switch (action) {
      case "start" -> {
        life = new LaptopLife(name, disk, request.path("only").asBoolean(false));
        offline = request.path("offline").asBoolean(false);
      }
      case "offline" -> {
        offline = true;
        numberings.values().forEach(EditNumbering::wentOffline);
      }
      case "online" -> offline = false;
      case "open" -> opened(story, request.path("watch").asBoolean(false), exchange.sentMicros());
      case "close" -> {
        watched.remove(story);
        watcherTexts.remove(story);
      }
      case "type" -> typed(story, exchange);
      case "delete", "backspace" -> deleted(story, exchange);
      case "field" -> {
        RecordedEdit edit = edit(false, "", exchange);
        numbering(story).add(edit);
        fieldSet(story, edit, request, reply.path("was").asString(""));
      }
      case "text" -> showed(story, exchange);
      case "digest" -> compareWatcherText(story, reply.path("sha256").asString());
      default -> {}
    }
  }

  void take(HistoryEntry.Unanswered unanswered) {
    JsonNode request = unanswered.request();
    String story = request.path("story").asString("");
    switch (request.path("do").asString()) {
      case "open" -> everOpened.add(story);
      case "type" -> {
        String text = request.path("text").asString();
        stories.apply(story).edits.add(new RecordedEdit(life, true, text, unanswered.sentMicros()));
      }
      case "field" ->
          fieldSet(story, new RecordedEdit(life, false, "", unanswered.sentMicros()), request, "");
      case "delete", "backspace" ->
          findings.broken(Guarantee.STAYS_UP, "no reply says what was deleted by " + request);
      default -> {}
    }
  }

  void take(HistoryEntry.Event entry) {
    JsonNode event = entry.event();
    String story = event.path("story").asString("");
    switch (event.path("event").asString()) {
      case "saved" -> numbering(story).saved(event.path("edit").asLong(), entry.atMicros());
      case "changed" -> changed(story, event, entry.atMicros());
      case "delayed" -> latencies.delayed(entry.atMicros());
      case "refused" -> {
        latencies.refused(entry.atMicros());
        if (latencies.isUnderAttack(entry.atMicros())) {
          findings.broken(Guarantee.OWN_SHARE, "an honest laptop was refused: " + event);
        }
        if (!event.path("retryable").asBoolean(false)) {
          findings.broken(Guarantee.NO_SILENT_LOSS, "honest edits were refused for good: " + event);
        }
      }
      default -> {}
    }
  }

  void killed(long atMicros) {
    life.killedMicros = Math.min(life.killedMicros, atMicros);
    watched.clear();
    watcherTexts.clear();
    firstOpenMicros.clear();
  }

  void replaced() {
    disk++;
    numberings.clear();
  }

  void settled() {
    numberings.values().forEach(EditNumbering::settled);
  }

  private void opened(String story, boolean watch, long sentMicros) {
    if (everOpened.add(story) && !offline) {
      firstOpenMicros.put(story, sentMicros);
    }
    if (watch) {
      watched.add(story);
    }
  }

  private void typed(String story, HistoryEntry.Exchange exchange) {
    RecordedEdit edit = edit(true, exchange.request().path("text").asString(), exchange);
    edit.left = neighbour(exchange.reply().path("left").asString());
    edit.right = neighbour(exchange.reply().path("right").asString());
    add(story, edit);
    int at = exchange.reply().path("at").asInt();
    WatcherText watcherText = watcherTexts.get(story);
    if (watcherText != null && isInRange(story, watcherText, at, 0, edit)) {
      boolean between = watcherText.at(at - 1) == edit.left && watcherText.at(at) == edit.right;
      watcherText.insert(at, edit.text);
      if (!between) {
        watcherTextBroke(Guarantee.TRUE_EVENTS, story, edit + " names other neighbours");
      }
    }
  }

  private void deleted(String story, HistoryEntry.Exchange exchange) {
    RecordedEdit edit = edit(false, exchange.reply().path("deleted").asString(), exchange);
    add(story, edit);
    int count = exchange.request().path("count").asInt();
    if (edit.text.codePointCount(0, edit.text.length()) != count) {
      findings.broken(Guarantee.EXACT_DELETES, story + ": " + edit + " did not delete " + count);
    }
    int at = exchange.reply().path("at").asInt();
    WatcherText watcherText = watcherTexts.get(story);
    if (watcherText != null
        && isInRange(story, watcherText, at, count, edit)
        && !watcherText.delete(at, count).equals(edit.text)) {
      watcherTextBroke(
          Guarantee.EXACT_DELETES, story, edit + " took characters that were not at " + at);
    }
  }

  private void fieldSet(String story, RecordedEdit edit, JsonNode request, String was) {
    String name = request.path("name").asString();
    String value = request.path("value").asString();
    stories.apply(story).fieldChanges.add(new StoryHistory.FieldChange(edit, name, value, was));
  }

  private RecordedEdit edit(boolean inserts, String text, HistoryEntry.Exchange exchange) {
    var edit = new RecordedEdit(life, inserts, text, exchange.sentMicros());
    edit.repliedMicros = exchange.repliedMicros();
    edit.number = exchange.reply().path("edit").asLong();
    return edit;
  }

  private void add(String story, RecordedEdit edit) {
    stories.apply(story).edits.add(edit);
    numbering(story).add(edit);
    if (!offline && !life.pinned) {
      latencies.add(edit);
    }
  }

  private void showed(String story, HistoryEntry.Exchange exchange) {
    String text = exchange.reply().path("text").asString();
    Long openMicros = firstOpenMicros.remove(story);
    long askedMicros = openMicros == null ? exchange.sentMicros() : openMicros;
    stories
        .apply(story)
        .views
        .add(
            new ObservedText(
                name + "'s text",
                life,
                openMicros != null,
                askedMicros,
                exchange.repliedMicros(),
                text));
    if (watched.contains(story)) {
      compareWatcherText(story, Sha256.of(text));
      watcherTexts.computeIfAbsent(story, _ -> new WatcherText(text));
    }
  }

  private void changed(String story, JsonNode event, long atMicros) {
    String inserted = event.path("inserted").asString();
    if (!inserted.isEmpty()) {
      stories.apply(story).arrivals.add(new StoryHistory.Arrival(life, atMicros, inserted));
    }
    int at = event.path("at").asInt();
    int deleted = event.path("deleted").asInt();
    WatcherText watcherText = watcherTexts.get(story);
    if (watcherText != null && isInRange(story, watcherText, at, deleted, event)) {
      findings.checked(Guarantee.TRUE_EVENTS, 1);
      watcherText.delete(at, deleted);
      watcherText.insert(at, inserted);
    }
  }

  private boolean isInRange(
      String story, WatcherText watcherText, int at, int count, Object change) {
    boolean isInRange = at >= 0 && count >= 0 && at + count <= watcherText.length();
    if (!isInRange) {
      watcherTextBroke(Guarantee.TRUE_EVENTS, story, change + " is outside the text");
    }
    return isInRange;
  }

  private void compareWatcherText(String story, String sha256) {
    WatcherText watcherText = watcherTexts.get(story);
    if (watcherText != null && !Sha256.of(watcherText.text()).equals(sha256)) {
      watcherTextBroke(Guarantee.TRUE_EVENTS, story, "its text is another");
    }
  }

  private void watcherTextBroke(Guarantee guarantee, String story, String how) {
    watcherTexts.remove(story);
    findings.broken(guarantee, "%s: going by %s's events, %s".formatted(story, name, how));
  }

  private EditNumbering numbering(String story) {
    return numberings.computeIfAbsent(story, _ -> new EditNumbering(story, findings));
  }

  private static int neighbour(String character) {
    return character.isEmpty() ? RecordedEdit.EDGE : character.codePointAt(0);
  }
}
