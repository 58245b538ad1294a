package org.quillhouse.sync.node;

import java.util.List;
import java.util.function.Predicate;

/// Which of a story's guests a home hurries its next send to.
///
/// All three homes stream every edit to every guest, and in a busy story two packets of the three
/// only repeat the first. So each guest is hurried to by the home in its own rack, while the others
/// let their copies gather. They still send often, so a home that stops unnoticed costs its guests
/// little. A guest with no sound home in its rack is hurried to by all.
final class Rota {
  private static final int STANDBY_MILLIS = 25;

  private final Story story;
  private final Node node;
  private long allAtMillis = Long.MIN_VALUE;

  Rota(Story story, Node node) {
    this.story = story;
    this.node = node;
  }

  Predicate<Link> next() {
    long now = node.clock.nowMillis();
    if (now >= allAtMillis) {
      allAtMillis = now + STANDBY_MILLIS;
      return _ -> true;
    }
    List<String> served = story.upstreams.soundRacks();
    return guest -> {
      String rack = node.peers.get(guest.caller()).rack();
      return rack.equals(node.self.rack()) || !served.contains(rack);
    };
  }
}
