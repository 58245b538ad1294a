package org.quillhouse.sync.node.env;

import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;

/// Names the last *loss* of a shard: the restore that made its cluster, or a rebuild since. Nothing
/// else takes saved edits away, so only what has the present stamp is known to be the latest.
///
/// @param restore the issuer of a restored cluster, or 0
/// @param rebuild the number of the shard's last rebuild in that cluster, or 0
public record LossStamp(long restore, long rebuild) {
  /// Of a shard that has lost nothing, and of whatever was written before 0.4.0.
  public static final LossStamp NONE = new LossStamp(0, 0);

  /// Whether this loss came after something was given `stamp`. Another node may have heard of a
  /// rebuild sooner, so a higher number is not from before.
  public boolean isAfter(LossStamp stamp) {
    return restore == stamp.restore ? rebuild > stamp.rebuild : !equals(NONE);
  }

  public void write(ByteWriter out) {
    out.writeLong(restore);
    out.writeLong(rebuild);
  }

  public static LossStamp read(ByteReader in) {
    return new LossStamp(in.readLong(), in.readLong());
  }
}
