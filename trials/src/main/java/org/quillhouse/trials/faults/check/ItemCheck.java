package org.quillhouse.trials.faults.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.quillhouse.trials.faults.history.Findings;
import org.quillhouse.trials.faults.history.Guarantee;
import tools.jackson.databind.JsonNode;

/// Checks how the sign-offs that any client was shown bear on each other.
final class ItemCheck {
  private final Findings findings;
  private final Map<String, JsonNode> byId = new TreeMap<>();
  private final Map<String, JsonNode> followers = new HashMap<>();

  ItemCheck(Findings findings, List<JsonNode> signOffs) {
    this.findings = findings;
    for (JsonNode signOff : signOffs) {
      byId.put(signOff.path("id").asString(), signOff);
      signOff.path("follows").stringValueOpt().ifPresent(it -> followers.put(it, signOff));
    }
  }

  /// No sign-off is followed twice, each revision is one above the last, and none is above a
  /// kill's.
  void checkEachIsOneLine() {
    for (JsonNode signOff : byId.values()) {
      String follows = signOff.path("follows").asString("");
      JsonNode earlier = byId.get(follows);
      if (earlier != null
          && (!signOff.equals(followers.get(follows))
              || isKill(earlier)
              || !signOff.path("uri").equals(earlier.path("uri"))
              || signOff.path("revision").asInt(0) != earlier.path("revision").asInt(0) + 1)) {
        findings.broken(
            Guarantee.TRUE_SIGN_OFFS, signOff + " is not the one next step after " + earlier);
      }
    }
  }

  Optional<JsonNode> followerOf(String id) {
    return Optional.ofNullable(followers.get(id));
  }

  /// Empty unless this sign-off has words, and its item was killed.
  Optional<JsonNode> killOfWords(String id) {
    Optional<JsonNode> next =
        Optional.ofNullable(byId.get(id)).filter(it -> it.path("words").isObject());
    while (next.isPresent() && !isKill(next.get())) {
      next = followerOf(next.get().path("id").asString());
    }
    return next;
  }

  private static boolean isKill(JsonNode signOff) {
    return signOff.path("kind").asString().equals("kill");
  }
}
