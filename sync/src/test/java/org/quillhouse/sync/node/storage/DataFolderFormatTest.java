package org.quillhouse.sync.node.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.ChangeTime;
import org.quillhouse.sync.Formats;
import org.quillhouse.sync.GoldenFormat;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Placement.Home;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.DiskLayout.Fact;
import org.quillhouse.sync.node.storage.DiskLayout.Section;
import org.quillhouse.sync.protocol.ClockReading;
import org.quillhouse.sync.protocol.DiskProgress;
import org.quillhouse.sync.protocol.NewcomerStage;
import org.quillhouse.sync.protocol.ValueCodecs;

class DataFolderFormatTest {
  private static final int SHARD = 17;
  private static final DiskProgress PROGRESS = new DiskProgress(1L << 33, 300);
  private static final Member MEMBER = new Member("n1", "a", "http://h:1");
  private static final Placement PLACEMENT =
      new Placement(SHARD, 3, List.of(new Home("a", 1), new Home("b", 1), new Home("c", 3)), "d");

  @Test
  void noKeyOrFactChangesWithoutANewNumber() throws IOException {
    var lines = new ArrayList<String>();
    for (Fact fact : Fact.values()) {
      Disk.Put example = exampleOf(fact);
      // This throws if a node no longer reads what the example holds.
      NodeMetadata.read(List.of(new Disk.Entry(example.key(), example.value())).iterator());
      lines.add("Fact." + fact + " " + hex(example));
    }
    for (Section section : Section.values()) {
      lines.add("Section." + section + " " + hex(DiskLayout.batch("budget", section, 258)));
    }
    lines.add("Restored " + hex(DiskLayout.restored(SHARD)));
    lines.add("Digest " + hex(DiskLayout.digest(Shards.DEFAULT, "budget", 1)));
    lines.add(
        "UnsettledDigest "
            + hex(
                new Disk.Put(
                    DiskLayout.digestKey(Shards.DEFAULT, "budget"),
                    DiskLayout.digestValue(1, StoryForm.DISPUTED))));
    lines.add("LoggedDigest " + hex(DiskLayout.digestValue(1, StoryForm.LOGGED)));
    lines.add("ChangeTime " + hex(DiskLayout.changeTime("budget", new ChangeTime(300, 301))));
    lines.add("SetAside " + hex(DiskLayout.setAside("budget", 300)));

    new GoldenFormat("data folder", Formats.DATA_FOLDER).check(lines);
  }

  private static Disk.Put exampleOf(Fact fact) {
    return switch (fact) {
      case PROGRESS ->
          DiskLayout.put(DiskLayout.fact(fact), out -> ValueCodecs.writeProgress(out, PROGRESS));
      case PEER_PROGRESS ->
          DiskLayout.put(
              DiskLayout.fact(fact, "n2"), out -> ValueCodecs.writeProgress(out, PROGRESS));
      case EARLIER_INCARNATIONS ->
          DiskLayout.put(
              DiskLayout.fact(fact),
              out -> ValueCodecs.writeList(out, List.of(PROGRESS), ValueCodecs::writeProgress));
      case MEMBERS ->
          DiskLayout.put(
              DiskLayout.fact(fact),
              out -> ValueCodecs.writeList(out, List.of(MEMBER), ValueCodecs::writeMember));
      case PLACEMENT ->
          DiskLayout.put(
              DiskLayout.fact(fact, SHARD), out -> ValueCodecs.writePlacement(out, PLACEMENT));
      case NEWCOMER_STAGE -> DiskLayout.newcomerStage(SHARD, NewcomerStage.VOTING);
      case WITNESSES -> DiskLayout.witnessLists(List.of(List.of("n2", "n3"), List.of()));
      case WITNESS_OF -> DiskLayout.put(DiskLayout.fact(fact, "n2"), _ -> {});
      case PROGRESS_TRAIL -> DiskLayout.progressTrail(258, PROGRESS);
      case SEEN_WHOLE -> DiskLayout.seenWhole(SHARD, 3);
      case NOTED_ARCHIVING -> DiskLayout.notedArchiving(SHARD, "budget");
      case NEVER_VOTED, JOINING_IN_DOUBT, JOINING_MAY_BE_CLEARED, COVERED ->
          DiskLayout.put(DiskLayout.fact(fact, SHARD), _ -> {});
      case PEER_CLOCKS ->
          DiskLayout.peerClocks("n2", new ClockPair(300, new ClockReading(7, -1, 1L << 40)));
      case LOST_DISK -> DiskLayout.lostDisk();
      case COPIED_FOLDER -> DiskLayout.copiedFolder();
      case UNVERIFIED_FOLDER -> DiskLayout.unverifiedFolder();
      case COMPLETE -> DiskLayout.complete(SHARD, 300);
      case JOINING -> DiskLayout.joining(SHARD, 3, 300, true);
    };
  }

  private static String hex(Disk.Put entry) {
    return (hex(entry.key()) + " " + hex(entry.value())).strip();
  }

  private static String hex(byte[] bytes) {
    return HexFormat.of().formatHex(bytes);
  }
}
