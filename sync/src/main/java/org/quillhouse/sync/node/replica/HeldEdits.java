package org.quillhouse.sync.node.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.quillhouse.sync.EditLists;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.Version;

/// The edits that a backup already has of a story.
///
/// @param sum their checksum. A version alone would not show that a cloned laptop's edits have
///   since been replaced by others under the same ids (R5).
public record HeldEdits(Version version, long sum) {
  public static final HeldEdits NONE = new HeldEdits(Version.EMPTY, 0);

  public static HeldEdits decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    return new HeldEdits(Version.read(in), in.readLong());
  }

  public byte[] encode() {
    var out = new ByteWriter();
    version.write(out);
    out.writeLong(sum);
    return out.toBytes();
  }

  /// The replica's other edits, saved or not. Empty if none are held, or it lacks any of them.
  public Optional<List<Edit>> restOf(StoryReplica replica) {
    if (version.isEmpty()) {
      return Optional.empty();
    }
    var rest = new ArrayList<>(replica.saved().lacking(version, Integer.MAX_VALUE));
    for (Edit edit : replica.unsaved(_ -> true)) {
      int held = version.count(edit.author());
      if (edit.end() > held) {
        rest.addAll(EditLists.from(List.of(edit), held));
      }
    }
    Checksum checksum = replica.checksum();
    long others =
        rest.stream().mapToLong(checksum::of).sum()
            + replica.quarantined().stream().mapToLong(checksum::of).sum();
    return sum + others == replica.digest() ? Optional.of(rest) : Optional.empty();
  }
}
