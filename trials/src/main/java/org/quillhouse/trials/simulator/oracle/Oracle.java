package org.quillhouse.trials.simulator.oracle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.quillhouse.sync.Shards;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.Version;
import org.quillhouse.trials.simulator.world.Coverage;
import org.quillhouse.trials.simulator.world.FaultKind;
import org.quillhouse.trials.simulator.world.MessageFormatter;
import org.quillhouse.trials.simulator.world.RunShape;
import org.quillhouse.trials.simulator.world.Violation;

/// Knows what was typed and what is on every disk, and checks each answer of a node against that.
///
/// A step is *published* once any node has acknowledged it, streamed it to a laptop or given it in
/// a read. From that very moment it must be on two disks, and in every later open and read.
public final class Oracle {
  /// What an open or a read must hold: all that was published when it was asked for.
  public record Due(Version published) {}

  private final Map<String, ReferenceText> references = new LinkedHashMap<>();
  private final Coverage coverage;
  private final Shards shards;
  private final List<DurableState> disks = new ArrayList<>();

  /// For each story, the last contents of the disks that were lost. One of them may count as one of
  /// the two copies, until the shard has recovered.
  private final Map<String, List<DurableState>> lost = new HashMap<>();

  /// The stories that have lost disks in two racks, so that both copies may be on lost ones.
  private final Set<String> lostTwice = new HashSet<>();

  private boolean twoDisksAreLost;
  private Consumer<Author> afterPublishing = _ -> {};

  public Oracle(RunShape shape, Coverage coverage) {
    this.coverage = coverage;
    shards = shape.shards();
    shape.stories().forEach(story -> references.put(story, new ReferenceText(story)));
    if (shape.allows(FaultKind.LOSS_DURING_MOVE)) {
      references.put(RunShape.UNOPENED_STORY, new ReferenceText(RunShape.UNOPENED_STORY));
    }
  }

  /// The laptops' stories, and any that only a fault writes to.
  public List<String> stories() {
    return List.copyOf(references.keySet());
  }

  public ReferenceText reference(String story) {
    return Objects.requireNonNull(references.get(story), story);
  }

  /// `edit` was saved before the run began.
  public void onRestored(String story, Edit edit) {
    references.computeIfAbsent(story, ReferenceText::new).add(edit, Version.EMPTY, null);
    onPublished(story, List.of(edit), "a restore");
  }

  /// `listener` hears whenever more of an author is published.
  public void afterPublishing(Consumer<Author> listener) {
    afterPublishing = listener;
  }

  public void addDisk(DurableState disk) {
    disks.add(disk);
  }

  public void onDiskLost(DurableState disk) {
    disks.remove(disk);
    references.values().forEach(reference -> lostDisks(reference).add(disk));
  }

  /// Until the shards have recovered, one copy of a saved edit is enough.
  public void onTwoDisksLost() {
    twoDisksAreLost = true;
  }

  /// Until it has recovered, this shard may have saved edits on no disk. It may not answer without
  /// them.
  public void onTwoDisksLost(int shard) {
    references.keySet().stream().filter(it -> shards.of(it) == shard).forEach(lostTwice::add);
  }

  /// Whether these disks have between them all that was published of `story`.
  public boolean isAllOn(String story, List<DurableState> some) {
    ReferenceText reference = reference(story);
    return reference.published.entrySet().stream()
        .allMatch(each ->
            some.stream().anyMatch(disk -> holds(disk, reference, each.getKey(), each.getValue())));
  }

  /// Compares every published step that is on `disk`, where [#checkDisks] mostly counts them.
  public void checkContents(String story, DurableState disk, String whose) {
    ReferenceText reference = reference(story);
    DiskContents contents = disk.contentsOf(reference.prefix);
    reference.published.forEach((author, count) ->
        Violation.unless(
            contents.editsOf(author).stream().allMatch(edit -> reference.agrees(edit, count)),
            () -> whose + " has other steps of " + author + " than were saved in " + story));
  }

  /// From here on, two disks that still exist must have everything.
  public void onAllRecovered() {
    lost.clear();
    lostTwice.clear();
    twoDisksAreLost = false;
    checkDisks();
  }

  /// As [#onAllRecovered], for the stories of one shard.
  public void onShardRecovered(int shard) {
    lostTwice.removeIf(story -> shards.of(story) == shard);
    if (lost.keySet().removeIf(story -> shards.of(story) == shard)) {
      checkDisks();
    }
  }

  /// Checks that a shard with three homes in sync could lose any of their disks. Each published
  /// step must be on all three, or pledged or in the snapshot on two (R5). Otherwise a lost disk
  /// and a forger could have it dropped, which few runs would go on to show.
  public void checkReadyForALoss(int shard, List<DurableState> homes) {
    for (ReferenceText reference : references.values()) {
      if (shards.of(reference.story) == shard) {
        reference.published.forEach(
            (author, count) -> checkReadyForALoss(reference, author, count, homes));
      }
    }
  }

  private void checkReadyForALoss(
      ReferenceText reference, Author author, int count, List<DurableState> homes) {
    if (homes.stream().allMatch(disk -> holds(disk, reference, author, count))) {
      return;
    }
    coverage.count("checked: a step that a home lacks is pledged on the other two");
    Violation.unless(
        homes.stream()
                .filter(disk -> holds(disk, reference, author, count))
                .filter(disk -> disk.boundIn(reference.prefix).getOrDefault(author, 0) >= count)
                .count()
            >= 2,
        () ->
            "step "
                + (count - 1)
                + " of "
                + author
                + " in "
                + reference.story
                + " has neither three copies nor two pledges, though three homes are in sync");
  }

  public void checkDisks() {
    for (ReferenceText reference : references.values()) {
      reference.published.forEach((author, count) -> checkSaved(reference, author, count, "now"));
    }
  }

  /// Checks that `disk` has no partial transaction, which `inspect`, a backup or search would show.
  public void checkWhole(DurableState disk, String whose) {
    references
        .values()
        .forEach(reference -> disk.contentsOf(reference.prefix).checkWhole(reference, whose));
  }

  /// `node` says that `author` is saved this far.
  void onAcknowledged(String story, Author author, int count, String node) {
    ReferenceText reference = reference(story);
    Violation.unless(
        count <= reference.count(author),
        () -> node + " acknowledges steps of " + author + " that it was not offered");
    if (count > reference.published.getOrDefault(author, 0)) {
      checkSaved(reference, author, count, "when " + node + " calls it saved");
      reference.published.put(author, count);
      afterPublishing.accept(author);
    }
  }

  /// `node` gives these edits out as saved.
  public void onPublished(String story, List<Edit> edits, String node) {
    for (Edit edit : edits) {
      if (ReferenceText.mayEquivocate(edit.author())
          && edit.end() > reference(story).count(edit.author())) {
        // The first content to be given out is the only one from then on.
        reference(story).add(edit, null, null);
      }
      onAcknowledged(story, edit.author(), edit.end(), node);
      Violation.unless(
          reference(story).agrees(edit, edit.end()),
          () ->
              node
                  + " gives out other content than was saved for "
                  + MessageFormatter.of(List.of(edit)));
    }
  }

  /// What an open or a read that is asked for now must hold.
  public Due due(String story) {
    return new Due(Version.of(reference(story).published));
  }

  public void checkCurrent(Version answer, Due due, String what) {
    coverage.count("checked: an open or a read is current");
    Violation.unless(
        answer.covers(due.published()),
        () -> what + " lacks what was saved before: it has " + answer + " of " + due.published());
  }

  public String describe(DurableState disk) {
    return references.values().stream()
        .map(s -> s.story + disk.contentsOf(s.prefix).version())
        .toList()
        .toString();
  }

  private void checkSaved(ReferenceText reference, Author author, int count, String when) {
    int copies = copies(reference, author, count);
    long lostCopies =
        lostDisks(reference).stream()
            .filter(disk -> holds(disk, reference, author, count))
            .limit(lostTwice.contains(reference.story) ? 2 : 1)
            .count();
    boolean kept = copies + lostCopies >= 2 || (twoDisksAreLost && copies > 0);
    Violation.unless(
        kept,
        () ->
            "step "
                + (count - 1)
                + " of "
                + author
                + " in "
                + reference.story
                + " is on "
                + copies
                + " disks "
                + when);
  }

  private List<DurableState> lostDisks(ReferenceText reference) {
    return lost.computeIfAbsent(reference.story, _ -> new ArrayList<>());
  }

  private int copies(ReferenceText reference, Author author, int count) {
    int copies = 0;
    for (DurableState disk : disks) {
      copies += holds(disk, reference, author, count) ? 1 : 0;
    }
    return copies;
  }

  /// An honest author's content is checked whenever it is given out, which is cheaper.
  private static boolean holds(
      DurableState disk, ReferenceText reference, Author author, int count) {
    DiskContents contents = disk.contentsOf(reference.prefix);
    return contents.count(author) >= count
        && (!ReferenceText.mayEquivocate(author)
            || contents.editsOf(author).stream().allMatch(edit -> reference.agrees(edit, count)));
  }
}
