package org.quillhouse.sync.node.following;

import java.util.List;
import org.quillhouse.sync.node.memory.Demand;
import org.quillhouse.sync.protocol.Presence;
import org.quillhouse.text.edit.Author;

/// What a story's [Upstreams] tell, and ask of, the parts that save and serve it.
public interface HomeListener {
  /// The story has begun to follow its homes, for whatever reason.
  void onFollowing();

  /// A subscription to a home has opened. The home knows nothing that was said on the last one.
  void onSubscribed();

  /// The home in `slot` will not take what this node offered it for a step of `author`.
  void onContradicted(int slot, Author author, int step);

  /// The home in `slot` has `count` steps of `author`, and will vote for no more.
  void onQuarantinedBy(int slot, Author author, int count);

  /// A home has refused this guest's steps from `step` on, for good.
  void onOverLimit(Author author, int step, String reason);

  /// The home in `slot` has just sent a batch to a large audience.
  void onFlush(int slot, int periodMillis);

  /// A home has sent these ahead of all that follows (R20).
  void onAccessRecords(byte[] batch);

  /// A home that is in sync has reported.
  void onHomeReported();

  void onPresences(List<Presence> presences);

  /// The other homes have been asked for their reports, and this node may give its own.
  void onProbeSent(long probe);

  /// The story has been without two homes for another second.
  void onNoQuorum();

  /// This node hears the story's homes seconds late, and they are not behind themselves.
  void onBehind();

  /// Whether anyone but another home has the story open here.
  boolean hasLaptopsOrGuests();

  /// Whether `node` has the story open here.
  boolean isFollowedBy(String node);

  /// Other nodes' needs are left out, or two homes would keep telling each other of theirs.
  Demand demandHere();

  /// A home has said that the story is waiting for memory there.
  void onHomeLacksMemory();
}
