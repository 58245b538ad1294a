package org.quillhouse.node.signoff;

import java.util.Base64;
import java.util.Map;
import java.util.TreeMap;
import org.quillhouse.node.http.Problem;
import org.quillhouse.text.ByteReader;
import org.quillhouse.text.ByteWriter;
import org.quillhouse.text.MalformedException;

/// How far a wire system has read the feed. No node keeps anything about it.
///
/// @param volume of the [Spike]
/// @param counts how many of that volume's entries have been read, by the nonce of their author
/// @param diary how far the [Diary] has been read
record Cursor(int volume, Map<Long, Integer> counts, Diary.Place diary) {
  private static final int FORMAT = 1;

  static Cursor parse(String text) {
    try {
      var in = new ByteReader(Base64.getUrlDecoder().decode(text));
      if (in.readByte() != FORMAT) {
        throw new MalformedException("an unknown format");
      }
      int volume = in.readInt();
      var counts = new TreeMap<Long, Integer>();
      for (int left = in.readCount(); left > 0; left--) {
        counts.put(in.readLong(), in.readInt());
      }
      var diary = new Diary.Place(in.readVarint(), in.readString());
      in.expectEnd();
      return new Cursor(volume, counts, diary);
    } catch (IllegalArgumentException | MalformedException _) {
      throw Problem.badRequest("That is not a cursor.");
    }
  }

  String encode() {
    var out = new ByteWriter();
    out.writeByte(FORMAT);
    out.writeVarint(volume);
    out.writeVarint(counts.size());
    counts.forEach((nonce, count) -> {
      out.writeLong(nonce);
      out.writeVarint(count);
    });
    out.writeVarint(diary.epochMillis());
    out.writeString(diary.id());
    return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toBytes());
  }
}
