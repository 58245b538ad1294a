package org.quillhouse.node.signoff.feed;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.text.codec.MalformedException;

/// How far a wire system has read the feed. No node keeps anything about it.
///
/// It is spelled as the main lane's cursor. If there is more, `~COPIES` follows, and then
/// `~NUMBER~CURSOR` for each spare lane.
///
/// @param lanes by number, always with the main one. Any other is read from its start.
/// @param copies a hash of the [KillCopies] that the last page looked up, or 0. Any other number,
///   such as the time that a stored cursor may have here, costs only repeats.
public record FeedCursor(SortedMap<Integer, LaneCursor> lanes, long copies) {
  private static final String SEPARATOR = "~";

  FeedCursor(SortedMap<Integer, LaneCursor> lanes) {
    this(lanes, 0);
  }

  FeedCursor(LaneCursor main) {
    this(new TreeMap<>(Map.of(FeedLane.MAIN, main)));
  }

  /// The same, but no further than the start of volume `firstChanged` of the main lane. Spare lanes
  /// are short, and are read again whole.
  public FeedCursor backTo(int firstChanged) {
    var back = new TreeMap<>(lanes);
    back.replaceAll((lane, it) -> it.backTo(lane == FeedLane.MAIN ? firstChanged : 0));
    return new FeedCursor(back);
  }

  public static FeedCursor parse(String text) {
    try {
      Iterator<String> parts = List.of(text.split(SEPARATOR, -1)).iterator();
      var lanes = new TreeMap<>(Map.of(FeedLane.MAIN, LaneCursor.parse(parts.next())));
      long copies = parts.hasNext() ? Long.parseLong(parts.next()) : 0;
      while (parts.hasNext()) {
        lanes.put(Integer.parseInt(parts.next()), LaneCursor.parse(parts.next()));
      }
      return new FeedCursor(lanes, copies);
    } catch (IllegalArgumentException | MalformedException | NoSuchElementException _) {
      throw HttpProblem.badRequest("That is not a cursor.");
    }
  }

  public String encode() {
    var text = new StringJoiner(SEPARATOR).add(lanes.firstEntry().getValue().encode());
    if (lanes.size() > 1 || copies != 0) {
      text.add(Long.toString(copies));
    }
    lanes
        .tailMap(FeedLane.MAIN + 1)
        .forEach((lane, it) -> text.add(lane.toString()).add(it.encode()));
    return text.toString();
  }
}
