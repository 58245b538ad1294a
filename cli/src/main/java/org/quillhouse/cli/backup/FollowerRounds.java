package org.quillhouse.cli.backup;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.quillhouse.node.archive.ArchivedStories;
import org.quillhouse.node.backup.BackupRoutes;
import org.quillhouse.node.config.SetupException;

/// The rounds that keep a [FollowedFolder] up to date after one whole copy. For one thread.
final class FollowerRounds implements AutoCloseable {
  private final FollowedFolder folder;
  private final BackupSource changes;
  private final BackupOrigin origin;
  private final LateStories late;
  private final Arrears arrears;
  private boolean isRebuilt;
  private Optional<String> lack = Optional.empty();

  /// @param changes seems to have only what the folder lacks
  FollowerRounds(FollowedFolder folder, BackupSource changes, BackupOrigin origin) {
    this.folder = folder;
    this.changes = changes;
    this.origin = origin;
    late = new LateStories(changes);
    arrears = new Arrears(held().moment().began());
  }

  /// Returns what the round has left behind, if anything.
  Optional<String> next() throws IOException, InterruptedException {
    List<LateStories.Arrival> arrivals = late.arrivals();
    // This shows that they are from before any rebuild.
    folder.append(this::copyChanges);
    if (!arrivals.isEmpty()) {
      folder.append(writer -> write(arrivals, writer));
      folder.append(this::copyChanges);
    }
    return lack;
  }

  /// A rebuild gives saved edits up, which no difference can express.
  boolean isRebuilt() {
    return isRebuilt;
  }

  @Override
  public void close() {
    late.close();
  }

  private void write(List<LateStories.Arrival> arrivals, BackupWriter writer) throws IOException {
    for (LateStories.Arrival arrival : arrivals) {
      if (!arrival.story().batches().isEmpty()) {
        writer.add(arrival.story());
      }
      arrears.onArrival(arrival.story().story(), arrival.askedAt());
      late.remove(arrival);
    }
    BackupMoment before = held().moment();
    writer.finish(
        List.of(), origin, new BackupMoment(before.began(), before.rebuild(), Instant.now()));
  }

  private void copyChanges(BackupWriter writer) throws IOException, InterruptedException {
    HeldStories held = held();
    BackupRun.Outcome outcome = BackupRun.ofWhatAnswers(changes, late).copyTo(writer);
    BackupMoment round = outcome.moment();
    isRebuilt = round.rebuild() != held.moment().rebuild();
    if (isRebuilt) {
      throw new SetupException("shards were rebuilt, so all is copied anew");
    }
    for (String story : held.damaged()) {
      // Any node gives any story.
      late.add(new LoneStory(0, new BackupRoutes.Wanted(story, null)), round.began());
    }
    Set<String> lateStories = late.ids();
    arrears.onRound(round.began(), outcome.gaps().keySet(), lateStories);
    lack = lackAfter(outcome);
    Instant completeAt = arrears.completeAt();
    boolean staysEven = writer.isEmpty() && !held.moment().isUneven();
    // A restore must not open a successor without its text, so its line waits for a later round.
    Set<String> lateLines =
        outcome.archived().stream()
            .filter(it ->
                lateStories.contains(it.successor())
                    || changes.mayBeIn(outcome.gaps().keySet(), it.successor()))
            .map(ArchivedStories.Succession::origin)
            .collect(Collectors.toSet());
    // Nor may the folder erase the only text that it has.
    writer.leaveOutPurgesIn(lateLines);
    writer.finish(
        outcome.archived().stream()
            .filter(it -> !held.has(it) && !lateLines.contains(it.origin()))
            .toList(),
        origin,
        new BackupMoment(completeAt, round.rebuild(), staysEven ? completeAt : round.began()));
  }

  private Optional<String> lackAfter(BackupRun.Outcome outcome) {
    if (!outcome.gaps().isEmpty()) {
      return Optional.of("some shards: " + outcome.gaps().firstEntry().getValue());
    }
    Set<String> failing = late.failing();
    if (!failing.isEmpty()) {
      return Optional.of(
          "stories of which no home gives a sound copy: " + String.join(", ", failing));
    }
    return Optional.of(late.ids())
        .filter(it -> !it.isEmpty())
        .map(it -> "stories that are still on their way: " + String.join(", ", it));
  }

  private HeldStories held() {
    return folder.held().orElseThrow();
  }
}
