package org.quillhouse.node.signoff.feed;

import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Names;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Edit;

/// How far a wire system has read one [FeedLane].
///
/// @param volume of the [FeedLog]
/// @param counts how many of that volume's entries have been read, by the nonce of their author
/// @param schedulePlace how far the [EmbargoSchedule] has been read
/// @param delayed what it has passed and is still owed, because that story's sign-offs could not be
///   read
/// @param overflow more that it is owed, if `delayed` had no room
record LaneCursor(
    int volume,
    Map<Long, Integer> counts,
    EmbargoSchedule.Place schedulePlace,
    List<Entry> delayed,
    @Nullable Overflow overflow) {
  private static final int FORMAT = 3;

  /// It has no [Entry#isRead] and no [Overflow#outage].
  private static final int FORMAT_UNTIL_0_4 = 2;

  /// Stands in `counts` for all authors together, in a cursor that is [#shortened].
  private static final long ALL_AUTHORS = 0;

  /// With the counts of a full volume, this keeps a request's line under 4 KB.
  private static final int MAX_DELAYED_BYTES = 1_400;

  /// A reader goes back for its [Overflow] when an entry that it names can be read again. So the
  /// room beyond the first of these is kept for other unreadable stories, and beyond the second for
  /// other homes.
  private static final int BYTES_FOR_ANY_ENTRY = 800;

  private static final int BYTES_FOR_ANY_STORY = 1_100;

  /// A sign-off that a reader has come to, or a volume that it had to pass over.
  ///
  /// @param volume where it was found in the feed log, or [#NOT_FROM_LOG]
  /// @param isRead whether its ledger has been read, so that it waits only for the [Readership]
  record Entry(String story, String id, int volume, boolean isRead) {
    static final int NOT_FROM_LOG = -1;

    Entry(String story, String id, int volume) {
      this(story, id, volume, false);
    }

    Entry asRead() {
      return new Entry(story, id, volume, true);
    }

    boolean isVolume() {
      return story.startsWith(FeedLog.PREFIX);
    }
  }

  /// Delayed entries that are only counted. To get them, the reader goes back to where the first
  /// was passed, and reads all that followed again.
  ///
  /// @param outage 0, unless some are on homes of which the cursor names no entry. It is then the
  ///   [LaneSurvey.Result#outage] of that time, and the reader goes back as soon as that changes.
  record Overflow(int volume, EmbargoSchedule.Place schedulePlace, int count, long outage) {}

  LaneCursor(int volume, EmbargoSchedule.Place schedulePlace) {
    this(volume, Map.of(), schedulePlace, List.of(), null);
  }

  /// Its overflow, after a page that read the schedule `from` there has added `count` entries.
  @Nullable Overflow overflowWith(int count, EmbargoSchedule.Place from, long outage) {
    if (overflow == null) {
      return count == 0 ? null : new Overflow(volume, from, count, outage);
    }
    return new Overflow(
        overflow.volume,
        from.compareTo(overflow.schedulePlace) < 0 ? from : overflow.schedulePlace,
        Math.clamp((long) overflow.count + count, 0, Integer.MAX_VALUE / 2),
        Math.max(overflow.outage, outage));
  }

  /// The same, with only the sum of its counts. If the volume has more entries than that, it is
  /// read again from its start.
  LaneCursor shortened() {
    int sum = counts.values().stream().mapToInt(it -> it).sum();
    return counts.size() < 2
        ? this
        : new LaneCursor(volume, Map.of(ALL_AUTHORS, sum), schedulePlace, delayed, overflow);
  }

  /// The reverse of [#shortened]. A volume only grows, so if it has as many entries as were read,
  /// all were.
  LaneCursor spelledOut(List<Edit.SignOff> entries) {
    Integer sum = counts.get(ALL_AUTHORS);
    if (sum == null) {
      return this;
    }
    var each = new TreeMap<Long, Integer>();
    if (sum == entries.size()) {
      entries.forEach(it -> each.put(it.author().nonce(), it.end()));
    }
    return new LaneCursor(volume, each, schedulePlace, delayed, overflow);
  }

  int owedCount() {
    return delayed.size() + (overflow == null ? 0 : overflow.count);
  }

  /// The same, but at the start of `firstChanged`, or of its own volume if that comes earlier.
  LaneCursor backTo(int firstChanged) {
    // Going back for the overflow must never be a jump forwards.
    Overflow owed =
        overflow == null
            ? null
            : new Overflow(
                Math.min(overflow.volume, firstChanged),
                overflow.schedulePlace,
                overflow.count,
                overflow.outage);
    return new LaneCursor(Math.min(volume, firstChanged), Map.of(), schedulePlace, delayed, owed);
  }

  /// This place in the log, or `other` where that comes earlier. It is owed nothing.
  LaneCursor noFurtherThan(LaneCursor other) {
    var both = new TreeMap<>(volume <= other.volume ? counts : Map.<Long, Integer>of());
    if (volume == other.volume) {
      both.replaceAll((author, count) -> Math.min(count, other.counts.getOrDefault(author, 0)));
    }
    return new LaneCursor(Math.min(volume, other.volume), both, schedulePlace, List.of(), null);
  }

  /// Whether a cursor that names the entries `named` should name `entry` too.
  static boolean hasRoomFor(Entry entry, List<Entry> named, Function<String, Set<String>> homesOf) {
    int bytes = bytesOf(named) + bytesOf(List.of(entry));
    if (bytes <= BYTES_FOR_ANY_ENTRY) {
      return true;
    }
    if (bytes > MAX_DELAYED_BYTES) {
      return false;
    } else if (entry.isRead) {
      return named.stream().noneMatch(Entry::isRead);
    }
    return bytes <= BYTES_FOR_ANY_STORY
        ? named.stream().noneMatch(it -> !it.isRead && it.story.equals(entry.story))
        : !hasOneLike(entry, named, homesOf);
  }

  /// Whether one of `named` waits for the same homes as `entry`, or like it for the [Readership].
  static boolean hasOneLike(Entry entry, List<Entry> named, Function<String, Set<String>> homesOf) {
    return named.stream()
        .filter(it -> it.isRead == entry.isRead)
        .anyMatch(it -> it.isRead || homesOf.apply(it.story).equals(homesOf.apply(entry.story)));
  }

  private static int bytesOf(List<Entry> delayed) {
    var out = new ByteWriter();
    delayed.forEach(entry -> write(entry, out));
    return out.toBytes().length;
  }

  /// Throws an [IllegalArgumentException] or a [MalformedException] if it is none.
  static LaneCursor parse(String text) {
    var in = new ByteReader(Base64.getUrlDecoder().decode(text));
    int format = in.readByte();
    if (format != FORMAT && format != FORMAT_UNTIL_0_4) {
      throw new MalformedException("an unknown format");
    }
    int volume = in.readInt();
    var counts = new TreeMap<Long, Integer>();
    for (int left = in.readCount(); left > 0; left--) {
      counts.put(in.readLong(), in.readInt());
    }
    EmbargoSchedule.Place schedulePlace = readPlace(in);
    var delayed = new ArrayList<Entry>();
    for (boolean isRead : format == FORMAT ? List.of(false, true) : List.of(false)) {
      for (int left = in.readCount(); left > 0; left--) {
        delayed.add(new Entry(in.readString(), in.readString(), in.readInt() - 1, isRead));
      }
    }
    Overflow overflow =
        in.hasMore()
            ? new Overflow(
                in.readInt(), readPlace(in), in.readInt(), format == FORMAT ? in.readVarint() : 0)
            : null;
    in.expectEnd();
    if (bytesOf(delayed) > MAX_DELAYED_BYTES
        || !delayed.stream().allMatch(it -> it.isVolume() || Names.isValid(it.story()))) {
      throw new MalformedException("no node delayed these");
    }
    return new LaneCursor(volume, counts, schedulePlace, delayed, overflow);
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
    write(schedulePlace, out);
    for (boolean isRead : List.of(false, true)) {
      List<Entry> such = delayed.stream().filter(it -> it.isRead == isRead).toList();
      out.writeVarint(such.size());
      such.forEach(entry -> write(entry, out));
    }
    if (overflow != null) {
      out.writeVarint(overflow.volume);
      write(overflow.schedulePlace, out);
      out.writeVarint(overflow.count);
      out.writeVarint(overflow.outage);
    }
    return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toBytes());
  }

  private static EmbargoSchedule.Place readPlace(ByteReader in) {
    return new EmbargoSchedule.Place(in.readVarint(), in.readString());
  }

  private static void write(EmbargoSchedule.Place place, ByteWriter out) {
    out.writeVarint(place.epochMillis());
    out.writeString(place.id());
  }

  private static void write(Entry entry, ByteWriter out) {
    out.writeString(entry.story());
    out.writeString(entry.id());
    out.writeVarint(entry.volume() + 1);
  }
}
