package org.quillhouse.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

final class ErasedStatementTest {
  private static final Author NODE = new Author("(node)", 3);
  private static final long SEED = Long.getLong("seed", 1);

  private final Random random = new Random(SEED);
  private final Checksum checksum = new Checksum(random.nextLong());

  @Test
  void itCountsAndWeighsAsItDidHoweverOftenItIsErased() {
    for (int round = 0; round < 1_000; round++) {
      var whole = new Edit.SignOff(NODE, round, null, someText());
      Edit.SignOff erased = whole;
      for (int again = 0; again < 3; again++) {
        String remains = someText();
        erased = ErasedStatement.of(erased, remains, checksum);

        assertThat(checksum.of(erased)).as("seed %d", SEED).isEqualTo(checksum.of(whole));
        assertThat(ErasedStatement.formerWeightOf(erased)).isEqualTo(whole.weight());
        assertThat(ErasedStatement.remainsOf(erased.statement())).isEqualTo(remains);
      }
    }
  }

  @Test
  void anyFlippedBitStillChangesItsChecksum() {
    Edit.SignOff erased =
        ErasedStatement.of(new Edit.SignOff(NODE, 0, null, "whole"), someText(), checksum);
    for (int at = 0; at < erased.statement().length(); at++) {
      for (int bit = 0; bit < 7; bit++) {
        char[] damaged = erased.statement().toCharArray();
        damaged[at] ^= (char) (1 << bit);

        assertThat(checksum.of(new Edit.SignOff(NODE, 0, null, new String(damaged))))
            .as("seed %d, bit %d of character %d", SEED, bit, at)
            .isNotEqualTo(checksum.of(erased));
      }
    }
  }

  private String someText() {
    List<String> pieces = List.of("\nerased ", "0123456789abcdef", "{", "é", " ", "0");
    return random
        .ints(random.nextInt(6), 0, pieces.size())
        .mapToObj(pieces::get)
        .collect(Collectors.joining());
  }
}
