package org.quillhouse.trials.bench.load;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.quillhouse.sync.protocol.Presence;
import org.quillhouse.text.Caret;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.edit.Id;
import org.quillhouse.trials.bench.light.PresenceListener;

/// What the editor's page does about carets in one story: the twin of `web/src/laptop/presence.ts`.
/// It announces its caret when it opens the story and when the caret jumps, and never for a key.
/// Lives on its laptop's thread.
final class PageCarets implements PresenceListener {
  private static final int FORMAT = 1;
  private static final long ANNOUNCE_GAP_NANOS = 200_000_000;

  private final String user;
  private final boolean isChecked;

  /// A checksum of each other window's user and presence, by its key.
  private final Map<Long, Long> windows = new HashMap<>();

  private Consumer<byte[]> announce = _ -> {};
  private long announcedChecksum;
  private long announcedAtNanos;

  /// @param isChecked whether it keeps the others' carets. A whole crowd's would fill the heap.
  PageCarets(String user, boolean isChecked) {
    this.user = user;
    this.isChecked = isChecked;
  }

  void onOpened(Consumer<byte[]> announceInStory) {
    announce = announceInStory;
    announce(Caret.START, 0);
  }

  /// The page would put off a jump that comes too soon, and by then a key has announced it.
  void onJump(Caret caret, int steps) {
    if (System.nanoTime() - announcedAtNanos >= ANNOUNCE_GAP_NANOS) {
      announce(caret, steps);
    }
  }

  long announcedChecksum() {
    return announcedChecksum;
  }

  /// Whether it shows the latest caret of everybody in the story, and no other.
  ///
  /// @param checksumOfAll the sum of their [#announcedChecksum]
  boolean agreesWith(long checksumOfAll) {
    return !isChecked
        || checksumOfAll == windows.values().stream().reduce(announcedChecksum, Long::sum);
  }

  @Override
  public void onSubscribed() {
    windows.clear();
  }

  @Override
  public void onPresences(List<Presence> presences) {
    if (!isChecked) {
      return;
    }
    for (Presence presence : presences) {
      if (presence.presenceBytes().length == 0 || presence.user().equals(user)) {
        windows.remove(presence.key());
      } else {
        windows.put(presence.key(), checksumOf(presence.user(), presence.presenceBytes()));
      }
    }
  }

  private void announce(Caret caret, int steps) {
    var out = new ByteWriter();
    out.writeByte(FORMAT);
    // In place of the author's nonce, which only a page reads.
    out.writeLong(user.hashCode());
    out.writeVarint(steps);
    Id left = caret.left();
    for (int end = 0; end < 2; end++) {
      out.writeBoolean(left != null);
      if (left != null) {
        out.writeAuthor(left.author());
        out.writeVarint(left.number());
      }
    }
    byte[] bytes = out.toBytes();
    announcedChecksum = checksumOf(user, bytes);
    announcedAtNanos = System.nanoTime();
    announce.accept(bytes);
  }

  private static long checksumOf(String user, byte[] presenceBytes) {
    return (long) user.hashCode() * Arrays.hashCode(presenceBytes);
  }
}
