package org.quillhouse.node.backup;

import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import org.quillhouse.sync.protocol.ClusterReply.StoryDigest;

/// The stories that this node's disk has lately written, for `backup --follow`. It notes nothing
/// until it is first asked, and stops once nobody has asked for 20,000 stories. For the core's
/// thread.
public final class ChangedStories {
  private static final int MAX_STORIES = 20_000;

  /// How far a follower has read.
  ///
  /// @param run is drawn anew by each process
  public record Cursor(long run, long writes) {
    public static final Cursor NONE = new Cursor(0, 0);
  }

  private record Write(long number, long digest) {}

  private final long run = new SecureRandom().nextLong(1, Long.MAX_VALUE);
  private final SequencedMap<String, Write> oldestFirst = new LinkedHashMap<>();
  private long writes;
  private long forgottenUpTo;
  private long askedUpTo = -1;

  public void onWritten(String story, long digest) {
    writes++;
    if (askedUpTo < forgottenUpTo) {
      forgottenUpTo = writes;
      oldestFirst.clear();
      return;
    }
    oldestFirst.putLast(story, new Write(writes, digest));
    if (oldestFirst.size() > MAX_STORIES) {
      forgottenUpTo = oldestFirst.pollFirstEntry().getValue().number();
    }
  }

  /// From now on, writes are noted.
  Cursor cursor() {
    askedUpTo = writes;
    return new Cursor(run, writes);
  }

  /// Each story that was written after `cursor`, with its latest digest. Empty if that is not
  /// known.
  Optional<List<StoryDigest>> since(Cursor cursor) {
    if (cursor.run() != run || cursor.writes() < forgottenUpTo) {
      return Optional.empty();
    }
    return Optional.of(
        oldestFirst.reversed().entrySet().stream()
            .takeWhile(it -> it.getValue().number() > cursor.writes())
            .map(it -> new StoryDigest(it.getKey(), it.getValue().digest()))
            .toList());
  }
}
