package org.quillhouse.sync.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.quillhouse.sync.ChangeTime;
import org.quillhouse.sync.FormatRange;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Id;

/// The bytes of values that several messages, and a node's disk, have in common.
public final class ValueCodecs {
  private ValueCodecs() {}

  /// Starts a message whose first field is a varint.
  static void begin(ByteWriter out, int tag, long firstField) {
    out.writeByte(tag);
    out.writeVarint(firstField);
  }

  public static <T> void writeList(ByteWriter out, List<T> items, BiConsumer<ByteWriter, T> each) {
    out.writeVarint(items.size());
    for (int i = 0; i < items.size(); i++) {
      each.accept(out, items.get(i));
    }
  }

  public static <T> List<T> readList(ByteReader in, Function<ByteReader, T> each) {
    int count = in.readCount();
    if (count <= 1) {
      return count == 0 ? List.of() : List.of(each.apply(in));
    }
    var items = new ArrayList<T>();
    for (int left = count; left > 0; left--) {
      items.add(each.apply(in));
    }
    return items;
  }

  public static void writeId(ByteWriter out, Id id) {
    out.writeAuthor(id.author());
    out.writeVarint(id.number());
  }

  public static Id readId(ByteReader in) {
    return new Id(in.readAuthor(), readBelow(in, Id.MAX_STEPS));
  }

  public static void writeRange(ByteWriter out, FormatRange range) {
    out.writeVarint(range.oldest());
    out.writeVarint(range.newest());
  }

  public static FormatRange readRange(ByteReader in) {
    int oldest = in.readInt();
    int newest = in.readInt();
    try {
      return new FormatRange(oldest, newest);
    } catch (IllegalArgumentException e) {
      throw new MalformedException("bad range: " + e.getMessage());
    }
  }

  public static void writeMember(ByteWriter out, Member member) {
    out.writeString(member.name());
    out.writeString(member.rack());
    out.writeString(member.url());
  }

  public static Member readMember(ByteReader in) {
    return new Member(in.readString(), in.readString(), in.readString());
  }

  public static void writePlacement(ByteWriter out, Placement placement) {
    out.writeVarint(placement.shard());
    out.writeVarint(placement.number());
    for (Placement.Home home : placement.homes()) {
      out.writeString(home.name());
      out.writeVarint(home.since());
    }
    out.writeString(placement.replaced() == null ? "" : placement.replaced());
  }

  public static Placement readPlacement(ByteReader in) {
    int shard = in.readInt();
    int number = in.readInt();
    var homes = new ArrayList<Placement.Home>();
    while (homes.size() < Placement.HOMES) {
      homes.add(new Placement.Home(in.readString(), in.readInt()));
    }
    String replaced = in.readString();
    try {
      return new Placement(shard, number, homes, replaced.isEmpty() ? null : replaced);
    } catch (IllegalArgumentException e) {
      throw new MalformedException("bad placement: " + e.getMessage());
    }
  }

  public static void writeProgress(ByteWriter out, DiskProgress progress) {
    out.writeVarint(progress.incarnation());
    out.writeVarint(progress.writes());
  }

  public static DiskProgress readProgress(ByteReader in) {
    return new DiskProgress(in.readVarint(), in.readVarint());
  }

  public static void writeTime(ByteWriter out, ChangeTime time) {
    out.writeLong(time.earliestMillis());
    out.writeLong(time.latestMillis());
  }

  public static ChangeTime readTime(ByteReader in) {
    return new ChangeTime(in.readLong(), in.readLong());
  }

  static void writeDated(ByteWriter out, DatedReplica replica) {
    out.writeLong(replica.digest());
    writeTime(out, replica.time());
  }

  static DatedReplica readDated(ByteReader in) {
    return new DatedReplica(in.readLong(), readTime(in));
  }

  public static void writeClocks(ByteWriter out, ClockReading reading) {
    out.writeLong(reading.boot());
    out.writeLong(reading.machineMillis());
    out.writeLong(reading.epochMillis());
  }

  public static ClockReading readClocks(ByteReader in) {
    return new ClockReading(in.readLong(), in.readLong(), in.readLong());
  }

  static void writeVote(ByteWriter out, Vote vote) {
    out.writeAuthor(vote.author());
    out.writeVarint(vote.count());
    out.writeLong(vote.checksum());
  }

  static Vote readVote(ByteReader in) {
    return new Vote(in.readAuthor(), in.readInt(), in.readLong());
  }

  static void writePresence(ByteWriter out, Presence presence) {
    out.writeLong(presence.key());
    out.writeVarint(presence.revision());
    out.writeString(presence.user());
    out.writeBytes(presence.presenceBytes());
  }

  static Presence readPresence(ByteReader in) {
    return new Presence(in.readLong(), in.readInt(), in.readString(), in.readBytes());
  }

  static int readShard(ByteReader in) {
    return readBelow(in, Shards.MAX_COUNT);
  }

  static int readBelow(ByteReader in, int limit) {
    int value = in.readInt();
    if (value >= limit) {
      throw new MalformedException(value + " is not below " + limit);
    }
    return value;
  }

  public static <E extends Enum<E>> E readEnum(ByteReader in, E[] values) {
    return values[readBelow(in, values.length)];
  }
}
