package org.quillhouse.sync.node.memory;

import org.quillhouse.sync.quota.Limit;

/// A laptop's subscription, as far as it keeps a story in memory or waits for one.
public interface StorySubscription {
  /// The laptop's user.
  String caller();

  String storyId();

  /// Whether the laptop has an edit that is not yet saved, or may lack some of the story.
  boolean isWaitingForStory();

  /// Ends the subscription, and only after a while has the laptop open another.
  void decline(Limit limit);

  /// The user has all that the [GuestStoryQuota] allows here. A home would allow far more.
  void declineAsGuest();
}
