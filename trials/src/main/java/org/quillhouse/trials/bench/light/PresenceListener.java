package org.quillhouse.trials.bench.light;

import java.util.List;
import org.quillhouse.sync.protocol.Presence;

/// Hears where the others are in a story.
public interface PresenceListener {
  /// The story has a new subscription, which is told of everybody again.
  void onSubscribed();

  void onPresences(List<Presence> presences);
}
