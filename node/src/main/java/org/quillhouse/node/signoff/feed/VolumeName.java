package org.quillhouse.node.signoff.feed;

/// What the id of a volume of the feed says: `_wire.NUMBER`, or in a spare lane
/// `_wire.NUMBER@laneLANE`.
public record VolumeName(int lane, int number) {
  public static VolumeName of(String story) {
    String[] parts = story.substring(FeedLog.PREFIX.length()).split("@" + FeedLane.ANCHOR, -1);
    return new VolumeName(
        parts.length == 1 ? FeedLane.MAIN : Integer.parseInt(parts[1]), Integer.parseInt(parts[0]));
  }

  public static boolean isOne(String story) {
    return story.startsWith(FeedLog.PREFIX);
  }
}
