package org.quillhouse.node.signoff;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.signoff.feed.LostVotes;
import org.quillhouse.sync.node.Backups;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Adds the statements that [LostVotes] asks for to a backup's stories, on their way into a new
/// cluster. No node runs yet, so nobody votes meanwhile. A story whose sign-offs cannot be
/// understood is restored as it is, since that must not keep a desk from its other stories. For one
/// thread.
public final class RestoredWire {
  private static final Logger LOG = LoggerFactory.getLogger(RestoredWire.class);

  /// Hands over each story of the backup.
  public interface Stories {
    void forEach(Consumer<BackupEntry> each) throws IOException;
  }

  private final LostVotes lostVotes = new LostVotes();
  private final Instant now;
  private final long nonce;
  private final Set<String> toAmend;

  /// @param nonce of the author of what is added. It must be new.
  public RestoredWire(Stories backup, Instant now, long nonce) throws IOException {
    this.now = now;
    this.nonce = nonce;
    backup.forEach(this::see);
    toAmend = lostVotes.stories();
  }

  /// The story as it is to be restored.
  public BackupEntry amend(BackupEntry entry) {
    if (!toAmend.remove(entry.story())) {
      return entry;
    }
    var batches = new ArrayList<>(entry.batches());
    try {
      batches.addAll(
          Backups.batchesOf(
              lostVotes.statementsFor(entry.story(), Backups.signOffsIn(batches), now), nonce));
    } catch (RuntimeException e) {
      warnOf(entry, e);
    }
    return new BackupEntry(entry.story(), batches, entry.time());
  }

  /// The stories to restore that the backup lacks. Ask once [#amend] has had all that it has.
  public List<BackupEntry> newStories() {
    return List.copyOf(toAmend).stream()
        .map(story -> amend(new BackupEntry(story, List.of())))
        .filter(entry -> !entry.batches().isEmpty())
        .toList();
  }

  private void see(BackupEntry entry) {
    try {
      if (LostVotes.isToSee(entry.story())) {
        lostVotes.see(entry.story(), Backups.signOffsIn(entry.batches()));
      } else if (entry.story().startsWith(SignOffAttempts.PREFIX)) {
        SignOffAttempts.forEachRefused(Backups.signOffsIn(entry.batches()), lostVotes::noteRefused);
      }
    } catch (RuntimeException e) {
      warnOf(entry, e);
    }
  }

  private static void warnOf(BackupEntry entry, RuntimeException problem) {
    LOG.warn("{} is restored unchecked: {}", entry.story(), problem.toString());
  }
}
