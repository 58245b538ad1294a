package org.quillhouse.trials.faults.check;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.quillhouse.trials.faults.history.Findings;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.history.HistoryEntry;
import org.quillhouse.trials.faults.history.RecordedEdit;
import org.quillhouse.trials.faults.history.Sha256;
import org.quillhouse.trials.faults.history.StoryHistory;

/// Checks that all replicas matched within five seconds of the start of one quiet period.
///
/// A story's last [HistoryEntry.Look] shows its final text. The promise is broken if any replica
/// reached that text more than five seconds into the period, or if a look that began after five
/// seconds shows another. Replicas report their own times of change, so a reported time that is
/// earlier than a saved edit breaks the promise too.
final class ConvergenceCheck {
  private static final long LIMIT_MICROS = 5_000_000;
  private static final long CLOCKS_DIFFER_MICROS = 250_000;
  private static final int HOLDERS_NAMED = 4;

  private final String fault;
  private final long startMicros;
  private final Map<String, List<HistoryEntry.Look>> looks = new LinkedHashMap<>();

  /// How long after the start the last copy came to match, and whose it was.
  record Outcome(long matchedMicros, String lastHolder, int lateStories, int stories) {}

  ConvergenceCheck(String fault, long startMicros) {
    this.fault = fault;
    this.startMicros = startMicros;
  }

  void add(HistoryEntry.Look look) {
    looks.computeIfAbsent(look.story(), _ -> new ArrayList<>()).add(look);
  }

  /// Once the five seconds are over, a 503 or a timeout breaks the promise.
  void onUnanswered(HistoryEntry.Read read, Findings findings) {
    if (read.sentMicros() - startMicros >= LIMIT_MICROS) {
      findings.broken(
          Guarantee.FIVE_SECONDS,
          "%s: %s answered a read with status %d, %s into the quiet after %s"
              .formatted(
                  read.story(),
                  read.node(),
                  read.status(),
                  RecordedEdit.time(read.sentMicros() - startMicros),
                  fault));
    }
  }

  /// After the five seconds the feed must answer too, and may not report any item as delayed.
  void onFeedPage(HistoryEntry.Call call, Findings findings) {
    if (call.sentMicros() - startMicros < LIMIT_MICROS) {
      return;
    }
    findings.checked(Guarantee.FIVE_SECONDS, 1);
    int delayed = call.status() == 200 ? call.json().path("delayed").asInt(0) : 0;
    if (call.wasUnavailable() || delayed > 0) {
      findings.broken(
          Guarantee.FIVE_SECONDS,
          "%s gave the feed with status %d and %d items delayed, %s into the quiet after %s"
              .formatted(
                  call.node(),
                  call.status(),
                  delayed,
                  RecordedEdit.time(call.sentMicros() - startMicros),
                  fault));
    }
  }

  Outcome check(Function<String, StoryHistory> stories, Findings findings) {
    var latest = Map.entry("", startMicros);
    int lateStories = 0;
    for (List<HistoryEntry.Look> ofStory : looks.values()) {
      HistoryEntry.Look last = ofStory.getLast();
      findings.checked(Guarantee.SAME_TEXT, last.copies().size());
      findings.checked(Guarantee.FIVE_SECONDS, last.copies().size());
      String settled =
          last.copies().values().stream().filter(Sha256::isDigest).findAny().orElse("");
      if (!allAre(settled, last)) {
        findings.broken(Guarantee.SAME_TEXT, describe(last));
        latest = Map.entry("", RecordedEdit.NEVER);
        continue;
      }
      var changes = new ArrayList<>(last.changedMicros().entrySet());
      changes.sort(Map.Entry.<String, Long>comparingByValue().reversed());
      if (!changes.isEmpty()) {
        checkReportedChangeTime(changes.getLast(), stories.apply(last.story()), findings);
        latest = changes.getFirst().getValue() > latest.getValue() ? changes.getFirst() : latest;
      }
      changes.removeIf(change -> change.getValue() - startMicros <= LIMIT_MICROS);
      List<HistoryEntry.Look> wrong =
          ofStory.stream()
              .filter(
                  look -> look.sentMicros() - startMicros >= LIMIT_MICROS && !allAre(settled, look))
              .toList();
      if (!changes.isEmpty() || !wrong.isEmpty()) {
        lateStories++;
        findings.broken(
            Guarantee.FIVE_SECONDS,
            changes.isEmpty() ? describe(wrong.getLast()) : describe(last, changes));
      }
    }
    long matchedMicros =
        latest.getValue() == RecordedEdit.NEVER
            ? RecordedEdit.NEVER
            : latest.getValue() - startMicros;
    return new Outcome(matchedMicros, latest.getKey(), lateStories, looks.size());
  }

  private static boolean allAre(String digest, HistoryEntry.Look look) {
    return look.copies().values().stream().allMatch(digest::equals);
  }

  private static void checkReportedChangeTime(
      Map.Entry<String, Long> change, StoryHistory story, Findings findings) {
    story.edits.stream()
        .filter(edit -> edit.savedMicros != RecordedEdit.NEVER)
        .filter(edit -> edit.sentMicros > change.getValue() + CLOCKS_DIFFER_MICROS)
        .findFirst()
        .ifPresent(edit ->
            findings.broken(
                Guarantee.FIVE_SECONDS,
                "%s: %s says that its copy last changed at %s, before %s"
                    .formatted(
                        story.id, change.getKey(), RecordedEdit.time(change.getValue()), edit)));
  }

  private String describe(HistoryEntry.Look look, List<Map.Entry<String, Long>> late) {
    return "%s: %d of %d copies changed too late in the quiet after %s (from %s): %s"
        .formatted(
            look.story(),
            late.size(),
            look.changedMicros().size(),
            fault,
            RecordedEdit.time(startMicros),
            late.stream()
                .limit(HOLDERS_NAMED)
                .map(change ->
                    change.getKey() + " at " + RecordedEdit.time(change.getValue() - startMicros))
                .toList());
  }

  private String describe(HistoryEntry.Look look) {
    Map<String, List<String>> holders = new TreeMap<>();
    look.copies()
        .forEach((holder, copy) ->
            holders
                .computeIfAbsent(
                    Sha256.isDigest(copy) ? copy.substring(0, 8) : copy, _ -> new ArrayList<>())
                .add(holder));
    var groups = new ArrayList<String>();
    holders.forEach((copy, names) ->
        groups.add(
            "%s on %d %s"
                .formatted(
                    copy, names.size(), names.stream().sorted().limit(HOLDERS_NAMED).toList())));
    return "%s: %s into the quiet after %s (at %s), %s"
        .formatted(
            look.story(),
            RecordedEdit.time(look.sentMicros() - startMicros),
            fault,
            RecordedEdit.time(look.sentMicros()),
            String.join("; ", groups));
  }
}
