package org.quillhouse.text.history;

import java.util.Arrays;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;

/// The stamps that a [CausalIndex] had at one moment, in its own bytes. Any thread may read them.
public final class FrozenStamps {
  private final ByteWriter stamps;

  FrozenStamps(ByteWriter frozen) {
    stamps = frozen;
  }

  public int lamport(int burst) {
    return burst == CausalIndex.NONE ? 0 : stamps.intAt(burst);
  }

  /// The size of the transaction that a burst begins, or 0.
  public int transactionSteps(int burst) {
    ByteReader in = stamps.readerAt(burst);
    in.readVarint();
    return in.readInt();
  }

  /// What a burst's stamp names, as pairs of a log's index and a step.
  int[] saw(int burst) {
    ByteReader in = stamps.readerAt(burst);
    in.readVarint();
    in.readInt();
    in.readSigned();
    var saw = new int[2 * in.readByte()];
    Arrays.setAll(saw, _ -> in.readInt());
    return saw;
  }
}
