package org.quillhouse.sync.node.feature;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.node.env.LossStamp;
import org.quillhouse.sync.node.replica.UnsavedSteps;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.history.History;

/// One-off reads of a story. Each is answered exactly once, within 2.5 s. For the core's thread.
public interface StoryReads {
  /// Gives the saved text and fields, with all that was acknowledged anywhere before this call
  /// (R10).
  void readText(String story, Consumer<ReadResult<TextSnapshot>> asker);

  /// The same on a user's behalf. When memory is short, one who reads many stories goes last.
  void readTextFor(String user, String story, Consumer<ReadResult<TextSnapshot>> asker);

  /// The same for a [History#frozen] history, from which another thread can work out edits.
  void readHistoryFor(String user, String story, Consumer<ReadResult<History>> asker);

  /// What this node knows to be saved, [History#frozen], if the story is in memory. It asks no
  /// other node, so it may lack edits that were acknowledged elsewhere.
  Optional<History> savedInMemory(String story);

  /// Gives this node's own replica, unsaved edits included, without asking any other node.
  void readLocal(String story, Consumer<ReadResult<List<byte[]>>> asker);

  /// The text of what [#readLocal] would give, if that is in memory and all saved.
  Optional<TextSnapshot> localText(String story);

  /// A time of day since which this node's replica has had the same text and fields.
  long unchangedSinceMillis(String story);

  /// Gives who may use the story, with every change that was acknowledged before this call.
  void readAccess(String story, Consumer<ReadResult<StoryAccess>> asker);

  /// Who may use the story, if it is in memory. That is no older than any of its saved edits (R20).
  Optional<StoryAccess> accessInMemory(String story);

  /// Empty unless the story is in memory. It asks no other node.
  Optional<UnsavedSteps> unsavedSteps(String story);

  /// Nobody is expected to want the story soon, so it need not linger in memory. It stays for
  /// anybody who has it open, or uses it after this call.
  void endLingering(String story);

  /// Any thread may ask. A node hears of a rebuild before it can read what was rebuilt, so ask
  /// after reading a story's access records.
  LossStamp lastLossOf(String story);
}
