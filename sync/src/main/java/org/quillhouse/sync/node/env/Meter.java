package org.quillhouse.sync.node.env;

/// What a node counts. A name that ends in `TOTAL` only grows; the others go up and down.
public enum Meter {
  LAPTOPS("Laptops connected, counting those whose standby this is"),
  PEERS_REACHABLE("Other nodes that answer in time"),
  STORIES_LOADED("Stories in memory"),
  STORIES_BYTES("What the stories in memory take"),
  HEAP_COUNTED_BYTES("All that the heap budget counts, which is at least the live heap"),
  LARGEST_STORY_BYTES("The most that a story in memory has of the limit bytes_per_story"),
  LARGEST_STORY_AUTHORS("The most that a story in memory has of the limit authors_per_story"),
  SHARDS("Shards in the cluster"),
  SHARDS_HOME("Shards that this node is a home of"),
  SHARDS_VOUCHED("Shards for which this node is in sync"),
  SHARDS_COPIED("Shards that wait to be verified, after a reboot or in a copied folder"),
  SHARDS_COVERED("Shards that are being copied here, and whose other homes may reboot meanwhile"),
  WITNESSES("Witnesses in reach. With 2, this node can reboot while a fellow home is dead"),
  STORIES_UNREADABLE("Stories on this disk that do not load, and wait to be copied again"),
  HELD_BYTES("Edits waiting for what they refer to"),
  UPLOADS_BYTES("Parts of large edits waiting for the rest"),
  UNSAVED_BYTES("Edits applied and not yet saved"),
  UNWRITTEN_BYTES("Changes waiting for the disk"),
  UNDECIDED_WRITES("Scripts' writes on this home that have neither landed nor been cancelled"),
  READS_WAITING("Opens and reads waiting to hear from two homes"),
  REPAIRS_WAITING("Stories known to differ from a peer's replica"),
  QUEUEING_DELAY_MILLIS("How long a laptop's message waits for its turn"),
  BATCH_DELAY_MILLIS("The beat, for which the node batches what it sends: 0 under a light load"),
  OFFER_GAP_MILLIS("The longest that a laptop is told to wait between offers: 0 unless busy"),
  LAG_MILLIS("The longest that a key waits for this node in a usual second, and at least 8"),
  SERVING_SIXTEENTHS("How much of its usual laptops the node wants: 16 unless it alone was slow"),
  HEAP_LENT_BYTES_TOTAL("What the heap budget has lent to jobs, such as building a text"),
  OFFERS_TOTAL("Offers from laptops, each of one key or more"),
  EDITS_SAVED_TOTAL("Edits that became saved in this node's replicas"),
  PLEDGE_ROUNDS_TOTAL("Times that this node asked for pledges, because a third vote was late"),
  PASSIVE_HOME_WAKES_TOTAL("Times that a passive home had to follow the other homes"),
  DELIVERIES_TOTAL("Live batches sent to readers"),
  SUSPICIONS_TOTAL("Times that this node began to suspect that a peer had stopped"),
  STANDBY_OFFERS_TOTAL("Offers that this node took while standing in for a laptop's own node"),
  STANDBY_DELIVERIES_TOTAL("Batches that this node sent while standing in"),
  FLUSHES_TOTAL("Times that the leading home of a busy story told this node to send its batch"),
  DISK_WRITES_TOTAL("Fsynced writes"),
  STORIES_REPAIRED_TOTAL("Stories compared and brought up to a peer's replica"),
  RANGE_STORIES_TOTAL("Stories that this disk lacked all or some of, and got as bytes"),
  RANGE_STORIES_REFUSED_TOTAL("Stories that came as bytes, and did not match their digests"),
  REFUSALS_TOTAL("Offers refused"),
  SLOW_READERS_TOTAL("Readers sent back to catch up"),
  BAD_MESSAGES_TOTAL("Connections ended for breaking the protocol"),
  DISPUTES_TOTAL("Times that one id was found with two contents"),
  OLD_DISKS_TOTAL("Times that this node's disk was found to be rolled back");

  private final String help;

  Meter(String help) {
    this.help = help;
  }

  public String help() {
    return help;
  }
}
