package org.quillhouse.cli.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;

/// The archivings of a restored cluster: those of its backup, and those in the [ArchivingRecords]
/// of the old cluster. It holds one successor's text at a time. For one thread.
final class RestoredArchivings {
  private final Map<String, GossipMap.Entry> orders = new HashMap<>();
  private final List<Succession> successions = new ArrayList<>();
  private final Map<String, GossipMap.Entry> nextByStory = new HashMap<>();
  private final Set<String> stories = new HashSet<>();
  private final Map<String, Path> recordsBySuccessor = new TreeMap<>();
  private final Set<String> completed = new HashSet<>();

  void add(Succession succession) {
    succession.asOrder().forEach((key, entry) -> orders.merge(key, entry, GossipMap::later));
    successions.add(succession);
    if (!succession.isReplaced()) {
      var next = new GossipMap.Entry(succession.epochSeconds(), succession.successor());
      nextByStory.merge(succession.story(), next, GossipMap::later);
    }
    stories.addAll(List.of(succession.story(), succession.successor()));
  }

  void addAll(ArchivingRecords records) throws IOException {
    for (Path file : records.files()) {
      read(file, this::add, it -> recordsBySuccessor.put(it.story(), file));
    }
  }

  /// Gives up the recorded text of every successor that is closed, in a line that has a purge. No
  /// backup need ever have had that text, so `grep` cannot have vouched for it.
  ///
  /// @return those successors
  List<String> forgetClosedIn(Collection<String> purgedLines) {
    List<String> closed =
        successions.stream()
            .filter(it -> purgedLines.contains(it.origin()))
            .filter(it -> !isLatest(it))
            .map(Succession::successor)
            .distinct()
            .toList();
    closed.forEach(recordsBySuccessor::remove);
    return closed;
  }

  /// Whether its successor is the story of its line that people now write in.
  private boolean isLatest(Succession succession) {
    var passed = new HashSet<String>();
    String last = succession.origin();
    while (passed.add(last) && nextByStory.containsKey(last)) {
      last = nextByStory.get(last).value();
    }
    // A line whose first archiving is unknown has no known end, and all of it is kept.
    return last.equals(succession.successor()) || !nextByStory.containsKey(succession.origin());
  }

  Map<String, GossipMap.Entry> orders() {
    return orders;
  }

  /// The stories whose `archive` had not ended, and must be run again.
  List<String> unfinished() {
    return successions.stream()
        .filter(it -> it.unfinished() && orders.entrySet().containsAll(it.asOrder().entrySet()))
        .map(Succession::story)
        .distinct()
        .toList();
  }

  boolean has(Succession order) {
    return names(order.successor())
        && successions.stream().anyMatch(it -> it.story().equals(order.story()));
  }

  /// Whether some archiving closes this story, and so names one that has its text.
  boolean isCarriedOn(String story) {
    return successions.stream()
        .anyMatch(
            it -> it.story().equals(story) || (it.successor().equals(story) && !isLatest(it)));
  }

  /// Whether an archiving names this story. Only then can a backup have it twice.
  boolean names(String story) {
    return stories.contains(story);
  }

  /// A backup's story, with any of a successor's first edits that it lacks.
  BackupEntry complete(BackupEntry entry) {
    Path file = recordsBySuccessor.get(entry.story());
    if (file == null) {
      return entry;
    }
    completed.add(entry.story());
    if (!entry.batches().isEmpty() && !StoryOnDisk.isSound(entry)) {
      return entry;
    }
    var counts = new HashMap<Author, Integer>();
    entry.edits().forEach(edit -> counts.merge(edit.author(), edit.end(), Math::max));
    var batches = new ArrayList<>(entry.batches());
    read(
        file,
        _ -> {},
        first ->
            first
                .edits()
                .filter(edit -> edit.end() > counts.getOrDefault(edit.author(), 0))
                .forEach(edit -> batches.add(Batch.encode(List.of(edit)))));
    return new BackupEntry(entry.story(), batches, entry.time());
  }

  /// The successors that the backup lacks. Call it once [#complete] has had all that it has.
  Stream<BackupEntry> newStories() {
    return recordsBySuccessor.keySet().stream()
        .filter(it -> !completed.contains(it))
        .map(it -> complete(new BackupEntry(it, List.of())));
  }

  private static void read(Path file, Consumer<Succession> archived, Consumer<BackupEntry> each) {
    try {
      BackupFile.read(file, archived, each);
    } catch (IOException e) {
      throw new SetupException(
          "cannot read " + file + "; move it away to go on without that archiving", e);
    }
  }
}
