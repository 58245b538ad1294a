package org.quillhouse.node.signoff;

import java.util.List;
import java.util.TreeSet;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.ledger.StatementStore;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.signoff.item.SignedText;
import org.quillhouse.sync.Names;
import org.quillhouse.text.edit.Edit;

/// The refusals that release 0.1.0 stored, each in an internal story named by a hash of its
/// request. Their editors were told that those requests would never go out.
final class EarlierRefusals {
  private static final String REFUSED = "refused ";

  private record Stored(int status, String detail) {}

  private EarlierRefusals() {}

  /// Throws the refusal of this request, if one is kept under any of these stories.
  static void check(StatementStore store, List<String> stories, String user, SignOffRequest request)
      throws InterruptedException, CoreBusyException {
    String hash = SignedText.sha256Of(Json.MAPPER.writeValueAsString(List.of(user, request)));
    for (String story : new TreeSet<>(stories)) {
      for (Edit.SignOff edit : store.read(Names.attachedTo(story, "attempts." + hash))) {
        if (edit.statement().startsWith(REFUSED)) {
          Stored refusal =
              Json.MAPPER.readValue(edit.statement().substring(REFUSED.length()), Stored.class);
          throw new HttpProblem(refusal.status, refusal.detail);
        }
      }
    }
  }
}
