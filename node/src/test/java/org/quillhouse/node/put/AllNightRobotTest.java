package org.quillhouse.node.put;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.http.RacingRequests.Calls;
import org.quillhouse.sync.PutField;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;

/// A write reads only what has come since the last one, and gives the same answers for that.
class AllNightRobotTest {
  private final MemoryTarget target = new MemoryTarget();
  private final Random random = new Random(1);
  private final int[] votes = new int[20];
  private final List<String> tags = new ArrayList<>();

  @Test
  void aWholeWriteTakesNoMoreMemoryLateInTheNight() {
    bytesFor(1_000);
    long early = bytesFor(WriteLog.TURNS_A_LEDGER);
    bytesFor(5_000);

    assertThat(bytesFor(WriteLog.TURNS_A_LEDGER)).isLessThan(early * 5 / 4);
  }

  @Test
  void recordsThatComeOutOfOrderCountAsIfAllWereReadAgain() {
    List<Replica> copies = List.of(new Replica(), new Replica(), new Replica());
    var frozen = new ArrayList<History>();
    for (int round = 0; round < 600; round++) {
      int who = random.nextInt(copies.size());
      Replica copy = copies.get(who);
      if (random.nextInt(3) == 0) {
        History other = copies.get(random.nextInt(copies.size())).history();
        other.lacking(Version.EMPTY, Integer.MAX_VALUE).forEach(copy::apply);
      } else {
        String part = random.nextBoolean() ? "body" : "fields";
        String value =
            random.nextInt(5) == 0 ? PutField.newLedger(part) : PutField.recordPrefix(part) + round;
        copy.setField(new Author("robot" + who % 2, who), PutField.NAME, value, 0);
      }
      frozen.add(copies.getFirst().history().frozen());
      History read = frozen.get(Math.max(0, round - random.nextInt(3)));
      String user = "robot" + random.nextInt(2);

      assertThat(WriteRecords.in(read, Part.BODY, user))
          .isEqualTo(WriteRecords.among(read.fieldChanges(), Part.BODY, user));
    }
  }

  /// Each changes two figures of a table, and names the tag that the last was answered with.
  private long bytesFor(int writes) {
    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = thread.getCurrentThreadAllocatedBytes();
    String table = "";
    for (int count = 0; count < writes; count++) {
      votes[random.nextInt(votes.length)] += 1 + random.nextInt(500);
      votes[random.nextInt(votes.length)] += 1 + random.nextInt(500);
      table = Arrays.stream(votes).mapToObj("Ward: %d\n"::formatted).collect(Collectors.joining());
      Replacement put = target.put("robot", table, tags.toArray(String[]::new));
      tags.clear();
      tags.add(put.tagAt(target.land(put, Calls.DIRECT).count()));
    }
    long bytes = thread.getCurrentThreadAllocatedBytes() - before;
    assertThat(target.story.text()).isEqualTo(table);
    return bytes;
  }
}
