package org.quillhouse.text.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// The varints that take no branch must be those that go a byte at a time.
class VarintTest {
  @Test
  void manyAreWrittenAsEachWouldBe() {
    int[] values =
        IntStream.range(0, 31).flatMap(bit -> IntStream.of(1 << bit, (2 << bit) - 1, 0)).toArray();
    var each = new ByteWriter();
    Arrays.stream(values).forEach(each::writeVarint);
    var many = new ByteWriter(0);

    many.writeVarints(values, values.length);

    assertThat(many.toBytes()).isEqualTo(each.toBytes());
  }

  @Test
  void anyBytesAreReadAsAnIntJustAsTheyAreAsALong() {
    var random = new Random(1);
    for (int round = 0; round < 50_000; round++) {
      var bytes = new byte[random.nextInt(9)];
      random.nextBytes(bytes);
      int end = random.nextInt(bytes.length + 1);
      var quick = new ByteReader(bytes, 0, end);
      var slow = new ByteReader(bytes, 0, end);

      long value = orMinusOne(slow::readVarint);

      assertThat(orMinusOne(quick::readInt)).isEqualTo(value > Integer.MAX_VALUE ? -1 : value);
      assertThat(quick.remaining()).isEqualTo(slow.remaining());
    }
  }

  private static long orMinusOne(LongSupplier reading) {
    try {
      return reading.getAsLong();
    } catch (MalformedException _) {
      return -1;
    }
  }
}
