package org.quillhouse.sync.protocol;

/// The protocol's fixed numbers, which laptops and nodes must agree on.
public final class Protocol {
  /// Where a node takes a laptop's WebSocket.
  public static final String SOCKET_PATH = "/sync";

  /// The WebSocket subprotocol by which a client asks for large replies in parts. A browser needs
  /// it, since it is told nothing of a WebSocket message until all of that has come.
  public static final String PARTS_SUBPROTOCOL = "quillhouse-parts";

  /// The most of a reply that one part holds: an eighth of a second at 128 kbit/s.
  public static final int PART_BYTES = 2 << 10;

  /// The largest message from a laptop.
  public static final int MAX_REQUEST_BYTES = 1 << 20;

  /// A laptop whose version is larger gives a part of it in Open, and is sent some edits again.
  public static final int MAX_OPEN_VERSION_BYTES = 512 << 10;

  /// The largest message from a node.
  public static final int MAX_NODE_MESSAGE_BYTES = 16 << 20;

  /// The most that the stories of one range take (R12). A key may have to wait for the disk to
  /// write this much, and the collector treats an array of 512 KiB as huge.
  public static final int MAX_RANGE_BYTES = 384 << 10;

  /// The most that one offer's edits weigh, so that no offer delays other people's keystrokes.
  public static final int OFFER_WEIGHT = 16 << 10;

  /// How much a laptop may have offered on one subscription and not yet seen acknowledged.
  public static final int WINDOW_WEIGHT = 256 << 10;

  /// A node that has saved one page of a backlog is not late with the next until this much has
  /// passed.
  public static final int SLICE_MILLIS = 300;

  /// One transaction may insert this many characters, and delete this many separate ranges.
  public static final int MAX_TRANSACTION_CHARACTERS = 4_000_000;

  public static final int MAX_TRANSACTION_RANGES = 300_000;

  /// So many receipts fit in one request, whatever their users' names.
  public static final int RECEIPTS_PER_MESSAGE = 4_096;

  /// No batch may decode to more than this.
  public static final int MAX_BATCH_WEIGHT = 1 << 20;

  public static final int MAX_SUBSCRIPTIONS_PER_LAPTOP = 1024;

  /// The reason of a retryable refusal that asks the laptop to stay, as it has a place in a queue.
  public static final String AWAITS_TURN =
      "the desk is short of memory, and this story is waiting for its turn";

  public static final int MAX_PRESENCE_BYTES = 400;

  /// A node is never silent to a laptop for longer than this, unless it is only that one's standby.
  public static final int HEARTBEAT_MILLIS = 2_000;

  /// How long a standby stands in after a laptop has insisted.
  public static final int STAND_IN_MILLIS = 1_200;

  /// A [Reply.Busy] with this gap holds no key back. A longer one means that the node is
  /// overloaded.
  public static final int LEAST_GAP_MILLIS = 1;

  /// A node hangs up on a laptop that has been silent for this long.
  public static final int LAPTOP_SILENCE_MILLIS = 120_000;

  /// The slowest network that a transfer is given time for, until it proves slower: 1 Mbit/s.
  public static final int SLOWEST_BYTES_PER_MILLI = 125;

  private Protocol() {}
}
