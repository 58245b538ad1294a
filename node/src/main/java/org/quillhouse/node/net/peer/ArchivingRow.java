package org.quillhouse.node.net.peer;

import com.google.common.base.Strings;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.codec.MalformedException;

/// All the entries that archivings have made about one story. Equal rows have equal bytes, about 50
/// of them, since the ids of a line mostly begin alike.
public record ArchivingRow(String story, Map<Kind, GossipMap.Entry> entries) {
  /// Disks have these in this order.
  public enum Kind {
    SUCCESSOR("successor/"),
    ORIGIN("origin/"),
    FROZEN("frozen/"),
    HANDOVER("handover/");

    private final String prefix;

    Kind(String prefix) {
      this.prefix = prefix;
    }

    /// The entry's key in the [GossipMap].
    public String keyFor(String story) {
      return prefix + story;
    }

    static Optional<Kind> of(String key) {
      for (Kind kind : KINDS) {
        if (key.startsWith(kind.prefix)) {
          return Optional.of(kind);
        }
      }
      return Optional.empty();
    }

    String storyIn(String key) {
      return key.substring(prefix.length());
    }
  }

  private static final Kind[] KINDS = Kind.values();

  /// The rows that these orders have, by id. Other orders are passed over.
  static Collection<ArchivingRow> among(Map<String, GossipMap.Entry> orders) {
    var rows = new TreeMap<String, ArchivingRow>();
    orders.forEach((key, entry) ->
        Kind.of(key)
            .ifPresent(kind ->
                rows.merge(
                    kind.storyIn(key),
                    new ArchivingRow(kind.storyIn(key), Map.of(kind, entry)),
                    ArchivingRow::mergedWith)));
    return rows.values();
  }

  Map<String, GossipMap.Entry> asOrders() {
    var orders = new HashMap<String, GossipMap.Entry>();
    entries.forEach((kind, entry) -> orders.put(kind.keyFor(story), entry));
    return orders;
  }

  ArchivingRow mergedWith(ArchivingRow other) {
    var merged = new EnumMap<Kind, GossipMap.Entry>(Kind.class);
    merged.putAll(entries);
    other.entries.forEach((kind, entry) -> merged.merge(kind, entry, GossipMap::later));
    return new ArchivingRow(story, merged);
  }

  void writeTo(ByteWriter out) {
    out.writeString(story);
    out.writeByte(entries.keySet().stream().mapToInt(it -> 1 << it.ordinal()).sum());
    for (Kind kind : KINDS) {
      GossipMap.Entry entry = entries.get(kind);
      if (entry != null) {
        int shared = Strings.commonPrefix(story, entry.value()).length();
        out.writeVarint(entry.epochSeconds());
        out.writeVarint(shared);
        out.writeString(entry.value().substring(shared));
      }
    }
  }

  static ArchivingRow read(ByteReader in) {
    String story = in.readString();
    int present = in.readByte();
    if (present >>> KINDS.length != 0) {
      throw new MalformedException("an archiving has an entry of an unknown kind");
    }
    var entries = new EnumMap<Kind, GossipMap.Entry>(Kind.class);
    for (Kind kind : KINDS) {
      if ((present & 1 << kind.ordinal()) != 0) {
        long epochSeconds = in.readVarint();
        int shared = in.readInt();
        if (shared > story.length()) {
          throw new MalformedException("an archiving shares more of an id than there is");
        }
        entries.put(
            kind, new GossipMap.Entry(epochSeconds, story.substring(0, shared) + in.readString()));
      }
    }
    return new ArchivingRow(story, entries);
  }
}
