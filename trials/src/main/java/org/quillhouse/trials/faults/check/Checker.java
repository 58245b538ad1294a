package org.quillhouse.trials.faults.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.quillhouse.trials.faults.history.Findings;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.history.HistoryEntry;
import org.quillhouse.trials.faults.history.LaptopLife;
import org.quillhouse.trials.faults.history.ObservedText;
import org.quillhouse.trials.faults.history.RecordedEdit;
import org.quillhouse.trials.faults.history.StoryHistory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/// Checks the record of a fault run against every [Guarantee]. Give it every entry in order, on one
/// thread, and then ask for the verdict once. It keeps every edit and text of the run in memory.
///
/// It only reports what the record proves: where a request and a save overlap in time, or a laptop
/// died with an edit on its way, either outcome passes.
public final class Checker {
  private final Findings findings = new Findings();
  private final RoundLatencies latencies = new RoundLatencies();
  private final Map<String, StoryHistory> stories = new TreeMap<>();
  private final Map<String, LaptopHistory> laptops = new HashMap<>();
  private final FeedCheck feed = new FeedCheck(findings);
  private final PutCheck puts = new PutCheck(findings);
  private final RevocationCheck revocations = new RevocationCheck(findings);
  private @Nullable ConvergenceCheck convergence;

  public void take(HistoryEntry entry) {
    switch (entry) {
      case HistoryEntry.Start start -> feed.take(start);
      case HistoryEntry.Exchange exchange -> laptop(exchange.request()).take(exchange);
      case HistoryEntry.Unanswered unanswered -> laptop(unanswered.request()).take(unanswered);
      case HistoryEntry.Event event -> laptop(event.event()).take(event);
      case HistoryEntry.LaptopsKilled killed ->
          killed.laptops().forEach(name -> laptop(name).killed(killed.atMicros()));
      case HistoryEntry.LaptopsReplaced replaced ->
          replaced.laptops().forEach(name -> laptop(name).replaced());
      case HistoryEntry.Read read -> read(read);
      case HistoryEntry.Call call -> call(call);
      case HistoryEntry.Revoked revoked -> revocations.take(revoked);
      case HistoryEntry.Forged forged -> forged(forged);
      case HistoryEntry.ForgerySaved saved -> equivocationSaved(saved);
      case HistoryEntry.Disks disks -> story(disks.story()).disks.add(disks);
      case HistoryEntry.Round round -> {
        latencies.begin(round);
        feed.take(round);
      }
      case HistoryEntry.Note _ -> {}
      case HistoryEntry.Quiet start ->
          convergence = new ConvergenceCheck(latencies.currentFault(), start.atMicros());
      case HistoryEntry.Look look -> convergenceCheck().add(look);
      case HistoryEntry.Settled settled -> {
        feed.take(settled);
        latencies.settled(convergenceCheck().check(this::story, findings));
        laptops.values().forEach(LaptopHistory::settled);
        convergence = null;
      }
      case HistoryEntry.LastText last ->
          story(last.story()).lastText = last.text() == null ? "" : last.text();
      case HistoryEntry.Checked checked -> findings.checked(checked.promise(), checked.cases());
      case HistoryEntry.Incident incident -> findings.broken(incident.promise(), incident.what());
    }
  }

  /// The stories that somebody tried to edit, and whose last text the verdict needs.
  public List<String> editedStories() {
    return stories.values().stream().filter(s -> !s.edits.isEmpty()).map(s -> s.id).toList();
  }

  /// The stories whose last fields the verdict needs.
  public List<String> storiesWithFields() {
    return stories.values().stream().filter(s -> !s.fieldChanges.isEmpty()).map(s -> s.id).toList();
  }

  public List<String> storiesSignedOff() {
    return List.copyOf(feed.stories());
  }

  public List<String> storiesPut() {
    return List.copyOf(puts.stories());
  }

  /// Each feed client's last cursor, by its name.
  public Map<String, String> cursors() {
    return feed.cursors();
  }

  public Findings verdict() {
    stories.values().stream()
        .filter(story -> story.edits.stream().anyMatch(edit -> edit.text.contains("\t")))
        .forEach(story -> feed.hasHadATab(story.id));
    feed.run();
    revocations.run();
    latencies.checkUnderAttack(findings);
    stories.values().parallelStream().forEach(story -> new StoryCheck(story, findings).run());
    if (stories.values().stream()
        .flatMap(story -> story.edits.stream())
        .noneMatch(edit -> edit.savedMicros != RecordedEdit.NEVER)) {
      findings.broken(Guarantee.NO_SILENT_LOSS, "nothing was saved, so the run shows nothing");
    }
    return findings;
  }

  /// A table of what each round cost in time.
  public String latencies() {
    return latencies.toString();
  }

  private void call(HistoryEntry.Call call) {
    switch (call.purpose()) {
      case PROOF -> proofRead(call);
      case SIGN, SIGN_OFFS, WORDS -> feed.take(call);
      case FEED -> {
        feed.take(call);
        if (convergence != null) {
          convergence.onFeedPage(call, findings);
        }
      }
      case PUT -> puts.put(call);
      case HTTP_PUT -> puts.httpPut(call);
      case PUT_TEXT -> puts.read(call);
      case REVOKE -> revocations.asked(call);
      case TRY_TOKEN -> revocations.tried(call);
    }
  }

  private void proofRead(HistoryEntry.Call call) {
    JsonNode proof = call.status() == 200 ? call.json() : MissingNode.getInstance();
    if (call.status() == 200) {
      feed.proofRead(call.subject(), proof);
    }
    if (!call.wasUnavailable()) {
      story(call.subject())
          .fieldsRead
          .add(
              new StoryHistory.FieldsRead(
                  call.sentMicros(), call.answeredMicros(), proof.path("fields")));
    }
    read(
        new HistoryEntry.Read(
            call.node(),
            call.subject(),
            call.sentMicros(),
            call.answeredMicros(),
            call.status(),
            proof.path("text").asString(call.body())));
  }

  /// Each content counts as an insert whose laptop died before it could say more.
  private void forged(HistoryEntry.Forged forged) {
    StoryHistory story = story(forged.story());
    story.equivocations.add(forged);
    var equivocator = new LaptopLife("forger", 0, false);
    forged
        .contents()
        .forEach(
            text -> story.edits.add(new RecordedEdit(equivocator, true, text, forged.atMicros())));
  }

  /// An acknowledged content counts as a saved edit from then on, and so may not be lost.
  private void equivocationSaved(HistoryEntry.ForgerySaved saved) {
    story(saved.story()).edits.stream()
        .filter(edit -> edit.inserts && edit.text.equals(saved.content()))
        .forEach(edit -> edit.savedMicros = Math.min(edit.savedMicros, saved.atMicros()));
  }

  private void read(HistoryEntry.Read read) {
    boolean answered = read.status() == 200 || read.status() == 404;
    latencies.read(read.sentMicros(), answered);
    if (latencies.isUnderAttack(read.sentMicros())) {
      findings.checked(Guarantee.OWN_SHARE, 1);
      if (!answered) {
        findings.broken(Guarantee.OWN_SHARE, "an honest read was not answered: " + read);
      }
    }
    if (answered) {
      story(read.story())
          .views
          .add(
              new ObservedText(
                  read.node() + "'s " + read.status(),
                  null,
                  true,
                  read.sentMicros(),
                  read.answeredMicros(),
                  read.status() == 200 ? read.body() : ""));
    } else if (read.status() != 503 && read.status() != 0) {
      findings.broken(Guarantee.FRESH_READS, "neither the text nor \"not now\": " + read);
    } else if (convergence != null) {
      convergence.onUnanswered(read, findings);
    }
  }

  private ConvergenceCheck convergenceCheck() {
    if (convergence == null) {
      throw new IllegalArgumentException("the record has a look or an end outside any quiet");
    }
    return convergence;
  }

  private StoryHistory story(String id) {
    return stories.computeIfAbsent(id, StoryHistory::new);
  }

  private LaptopHistory laptop(JsonNode line) {
    return laptop(line.path("laptop").asString());
  }

  private LaptopHistory laptop(String name) {
    return laptops.computeIfAbsent(
        name, _ -> new LaptopHistory(name, this::story, findings, latencies));
  }
}
