package org.quillhouse.node.search;

import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.search.index.ListOrder;
import org.quillhouse.sync.Placement;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.codec.MalformedException;

/// Where a page of the story list ended.
///
/// Homes date a change a few milliseconds apart, so each has its own order. The next page must
/// therefore come from the same homes, or a story at the edge could be missed or listed twice.
record ListCursor(ListOrder order, ListOrder.Position after, ListSources sources) {
  private static final int SLOTS_A_BYTE = 4;

  String encode() {
    var out = new ByteWriter();
    out.writeString(order.name());
    out.writeLong(after.rank());
    out.writeString(after.id());
    out.writeLong(sources.dating());
    List<Integer> slots = sources.slots();
    var packed = new byte[slots.size() / SLOTS_A_BYTE];
    for (int shard = 0; shard < slots.size(); shard++) {
      packed[shard / SLOTS_A_BYTE] |= (byte) (slots.get(shard) << shift(shard));
    }
    out.writeBytes(packed);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toBytes());
  }

  /// @throws HttpProblem 400 unless it is a cursor of this cluster, for a list in this order
  static ListCursor parse(String given, ListOrder order, int shards) {
    try {
      var in = new ByteReader(Base64.getUrlDecoder().decode(given));
      String named = in.readString();
      var after = new ListOrder.Position(in.readLong(), in.readString());
      long dating = in.readLong();
      byte[] packed = in.readBytes();
      List<Integer> slots =
          IntStream.range(0, packed.length * SLOTS_A_BYTE)
              .mapToObj(it -> (packed[it / SLOTS_A_BYTE] >> shift(it)) & 3)
              .toList();
      if (named.equals(order.name())
          && slots.size() == shards
          && !slots.contains(Placement.HOMES)) {
        return new ListCursor(order, after, new ListSources(slots, dating));
      }
    } catch (IllegalArgumentException | MalformedException _) {
      // It is refused below.
    }
    throw HttpProblem.badRequest("That is not a cursor of this list.");
  }

  private static int shift(int shard) {
    return 2 * (shard % SLOTS_A_BYTE);
  }
}
