package org.quillhouse.sync.node.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.node.env.LossStamp;
import org.quillhouse.text.codec.MalformedException;

/// The bytes of what is stored about lists after a loss.
class LostListTest {
  private static final List<AccessList> LISTS =
      List.of(new AccessList(Map.of("zoë", AccessLevel.MANAGE), Map.of("desk", AccessLevel.READ)));

  @Test
  void aNoteReadsBackAsItWasAndADamagedOneIsAnotherOrMalformed() {
    for (int seed = 0; seed < 2_000; seed++) {
      var random = new SplittableRandom(seed);
      LostList note = anyNote(random);
      assertThat(LostList.parse(note.statement())).as("seed %d", seed).isEqualTo(note);

      byte[] bytes = Base64.getDecoder().decode(note.statement());
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      byte[] damaged = Arrays.copyOf(bytes, bytes.length + random.nextInt(-3, 2));
      Throwable failure =
          catchThrowable(() -> LostList.parse(Base64.getEncoder().encodeToString(damaged)));
      assertThat(failure == null || failure instanceof MalformedException)
          .as("seed %d gave %s", seed, failure)
          .isTrue();
    }
  }

  @Test
  void aRecordKeepsItsStampAndOneOfAnEarlierReleaseKeepsItsBytes() {
    var stamped = new AccessRecord(7, "ana", 1, List.of(3L), 0, LISTS, new LossStamp(-5, 9));
    String earlier = "access AAAAAAAAAAcDYW5hAAAAAAAAAAEBAAAAAAAAAAMAAAAAAAAACQEBA2FuYQVXUklURQA=";

    assertThat(AccessRecord.parse(stamped.statement())).isEqualTo(stamped);
    assertThat(AccessRecord.parse(earlier).stamp()).isEqualTo(LossStamp.NONE);
    assertThat(AccessRecord.parse(earlier).statement()).isEqualTo(earlier);
  }

  private static LostList anyNote(SplittableRandom random) {
    List<Long> ids = random.longs(random.nextInt(4)).boxed().toList();
    return random.nextBoolean()
        ? new LostList.Returned("ana", random.nextLong(), ids, List.of(random.nextLong()))
        : new LostList.Claimed(
            "ben",
            random.nextLong(),
            new LossStamp(random.nextLong(), random.nextLong()),
            random.nextLong(),
            random.nextLong(),
            LISTS.subList(0, random.nextInt(2)),
            ids);
  }
}
