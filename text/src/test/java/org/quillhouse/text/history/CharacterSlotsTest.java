package org.quillhouse.text.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.Seeds;
import org.quillhouse.text.order.DeletedRanges;

/// [CharacterSlots] and [DeletedRanges] against a bit for each step.
class CharacterSlotsTest {
  @Test
  void slotsSayWhatABitForEachStepWould() {
    Seeds.forEach(
        100,
        random -> {
          var slots = new CharacterSlots();
          var characters = new BitSet();
          int steps = 0;
          for (int run = 0; run < 30; run++) {
            steps += random.nextInt(1 << random.nextInt(10));
            int length = 1 + random.nextInt(1 << random.nextInt(11));
            assertThat(slots.add(steps, length)).isEqualTo(slots.slotOf(steps));
            characters.set(steps, steps + length);
            steps += length;
          }

          for (int question = 0; question < 2000; question++) {
            int from = random.nextInt(steps + 5);
            int end = characters.nextClearBit(from);
            int to = Math.max(from + 1, end + 2 - random.nextInt(1 << random.nextInt(10)));
            assertThat(slots.isCharacter(from)).isEqualTo(characters.get(from));
            assertThat(slots.areCharacters(from, to)).isEqualTo(to <= end);
            assertThat(!characters.get(from) || slots.stepOf(slots.slotOf(from)) == from).isTrue();
          }
        });
  }

  @Test
  void longDeletesVisitEachKeyOnce() {
    Seeds.forEach(
        200,
        random -> {
          var ranges = new DeletedRanges();
          var deleted = new BitSet();
          var visited = new BitSet();
          for (int delete = 0; delete < 40; delete++) {
            int first = 16 * random.nextInt(200);
            int end = first + 16 * random.nextInt(2, 12);
            deleted.set(first, end);

            ranges.add(
                first,
                end,
                (from, to) -> {
                  assertThat(visited.get((int) from, (int) to).isEmpty()).isTrue();
                  visited.set((int) from, (int) to);
                });

            assertThat(visited).isEqualTo(deleted);
          }
        });
  }
}
