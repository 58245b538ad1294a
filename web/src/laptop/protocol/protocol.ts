/** The versions of the protocol that a build speaks: both of these, and all between. */
export interface FormatRange {
  oldest: number;
  newest: number;
}

/** The protocol's fixed numbers, which laptops and nodes must agree on. See `docs/integrate/protocol.md`. */
export const Protocol = {
  /** The versions that this editor speaks. `Formats.java` has the nodes'. */
  VERSIONS: { oldest: 3, newest: 3 },
  SOCKET_PATH: "/sync",
  /** The WebSocket subprotocol that asks for large replies in parts. */
  PARTS_SUBPROTOCOL: "quillhouse-parts",
  /** The most for one offer, so that no offer holds up other people's keys. */
  OFFER_WEIGHT: 16 << 10,
  /** How much a laptop may have offered on one subscription and not yet seen acknowledged. */
  WINDOW_WEIGHT: 256 << 10,
  /** A node that takes an offer in slices is not late with the next until this much has passed. */
  SLICE_MILLIS: 300,
  /** One transaction may insert this many UTF-16 units, and change this many separate ranges. */
  MAX_TRANSACTION_LENGTH: 4_000_000,
  MAX_TRANSACTION_RANGES: 300_000,
  /** A laptop whose version is larger gives a part of it in Open, and is sent some edits again. */
  MAX_OPEN_VERSION_BYTES: 512 << 10,
  /** So many receipts fit in one request, whatever their users' names. */
  RECEIPTS_PER_MESSAGE: 4_096,
  /** No batch may decode to more than this. */
  MAX_BATCH_WEIGHT: 1 << 20,
  MAX_SUBSCRIPTIONS_PER_LAPTOP: 1024,
  /** The reason of a retryable refusal that asks the laptop to stay, as it has a place in a queue. */
  AWAITS_TURN: "the desk is short of memory, and this story is waiting for its turn",
  /** A node is never silent to a laptop for longer than this, unless it is only that one's standby. */
  HEARTBEAT_MILLIS: 2_000,
  /** How long a standby stands in after a laptop has insisted. */
  STAND_IN_MILLIS: 1_200,
  /** A Busy with this gap holds no key back. A longer one means that the node is overloaded. */
  LEAST_GAP_MILLIS: 1,
  /** The slowest network that a transfer is given time for, until it proves slower: 1 Mbit/s. */
  SLOWEST_BYTES_PER_MILLI: 125,
} as const;

/** The reasons for a deferral by a node that speaks none of this editor's versions. */
export const EDITOR_TOO_OLD = "the desk has been upgraded, and this editor is too old for it";
export const NODE_TOO_OLD = "this editor is newer than the desk's servers, and cannot talk to them";
