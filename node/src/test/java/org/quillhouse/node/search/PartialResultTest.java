package org.quillhouse.node.search;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.quillhouse.node.config.Json;

/// What nodes of this protocol ask and answer each other for the desk. If a change fails this, the
/// desk's list would be partial throughout a rolling upgrade: see `docs/maintain/formats.md`.
final class PartialResultTest {
  @Test
  void theQuestionKeepsItsForm() {
    isReadAndWrittenAs(
        PartialResult.Request.class,
        """
        {"question": {"words": "jury", "writer": "ana", "state": "ready", "urgency": 3, "limit": 50,
          "labels": [["desk sport"]], "changed": {"from": 1, "to": 2}, "order": "WAITING",
          "after": {"rank": 1, "id": "a"}, "counts": true, "withOpen": false, "wire": "HELD",
          "reader": {"user": "ana", "role": "EDITOR", "expiresAtEpochMillis": 3, "groups": ["g"]}},
         "shards": [0, 7]}
        """);
  }

  @Test
  void theAnswerKeepsItsForm() {
    isReadAndWrittenAs(
        PartialResult.class,
        """
        {"stories": [{"id": "verdict", "slug": "COURT", "headline": "Not guilty", "byline": "Ana",
                      "urgency": "2", "state": "spiked", "excerpt": "The jury",
                      "changedAtMillis": 1800000000000, "present": ["ben"], "presentCount": 1,
                      "fingerprint": "f", "unsentChanges": true, "matched": ["jury"], "why": "assigned", "embargo": "",
                      "desk": "sport", "assignee": "ana", "language": "en", "subjects": ["15000000"],
                      "readySinceMillis": 0, "restricted": false, "wire": ["released"]}],
         "covered": [7], "datings": {"7": 3},
         "access": {"digests": {"7": 4}, "withheldFrom": ["user eve"]},
         "counts": [{"shard": 7, "desk": "sport", "stories": {"count": 1, "digest": 9}}], "readers": {"user ana": 5}}
        """);
  }

  private static void isReadAndWrittenAs(Class<?> type, String json) {
    String written = Json.MAPPER.writeValueAsString(Json.MAPPER.readValue(json, type));
    assertThat(Json.MAPPER.readTree(written)).isEqualTo(Json.MAPPER.readTree(json));
  }
}
