package org.quillhouse.trials.faults.history;

/// The promises that a fault run checks. `docs/promises.md` gives the exact meaning of each.
public enum Guarantee {
  TWO_DISKS("A saved edit is on two nodes' disks"),
  NOTHING_LOST("No saved edit is ever lost"),
  SAME_TEXT("Copies with the same edits show the same text"),
  FIVE_SECONDS("All copies match within 5 s of quiet"),
  EXACT_DELETES("Deletes remove exactly what they targeted"),
  RIGHT_PLACE("Every character stays where it was typed"),
  WHOLE_RUNS("A forward run is not split by concurrent text"),
  OWN_EDITS("A laptop sees its own edits"),
  NO_SILENT_LOSS("Every edit is saved in the end, unaided"),
  EXACTLY_ONCE("Every edit lands once, and nothing else does"),
  WHOLE_EDITS("An edit is whole or not there"),
  FRESH_READS("Reads and opens have all that was saved before"),
  TRUE_EVENTS("A watcher's events rebuild its text"),
  LAPTOP_DISK("A laptop keeps its edits over a restart"),
  STAYS_UP("Nodes and laptops keep running, and answer"),
  NOT_TRAPPED("A cut-off node keeps nobody from saving"),
  HEALS("Dead and retired nodes' shards find new homes"),
  FIELDS("Fields are the latest; headlines lose no words"),
  TRUE_SIGN_OFFS("A sign-off is what was approved, once, for good"),
  WHOLE_FEED("The feed misses nothing and keeps embargoes"),
  EXACT_PUTS("A put that ends well leaves exactly its input"),
  OWN_SHARE("One user's attack has nobody else refused"),
  SHUT_OUT("A revoked token gets no answer");

  private final String words;

  Guarantee(String words) {
    this.words = words;
  }

  public String words() {
    return words;
  }
}
