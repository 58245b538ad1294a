package org.quillhouse.sync;

/// The versions that this build understands of each thing that outlives a build. Whatever is
/// outside its range is refused with one message, and left as it is. `docs/maintain/formats.md`
/// says how to change one.
public final class Formats {
  /// The messages between a laptop and a node. A connection uses the newest version that both ends
  /// speak. `web/src/laptop/protocol/protocol.ts` has the editor's range.
  public static final FormatRange PROTOCOL = new FormatRange(3, 3);

  /// All that two nodes say to each other, and what they make of the records that they pass on. It
  /// has its own range, so that nodes can change while open tabs go on saving.
  public static final FormatRange NODE_PROTOCOL = new FormatRange(5, 5);

  /// A node's data folder. A node stamps it with the newest version before it writes anything else.
  public static final FormatRange DATA_FOLDER = new FormatRange(2, 8);

  /// A Java laptop's folder, which is stamped in the same way, and each story's file in it.
  public static final FormatRange LAPTOP_FOLDER = new FormatRange(1, 3);

  /// A backup file. It is written in the newest version.
  public static final FormatRange BACKUP = new FormatRange(2, 7);

  /// ZooKeeper's entries. An empty ZooKeeper is stamped with the oldest version, since nodes of the
  /// release before may share it.
  public static final FormatRange ZOOKEEPER = new FormatRange(1, 1);

  private Formats() {}
}
