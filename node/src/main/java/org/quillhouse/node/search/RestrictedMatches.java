package org.quillhouse.node.search;

import java.util.Collections;
import java.util.Set;
import org.quillhouse.node.search.index.Labels;
import org.quillhouse.sync.node.env.Authenticator;

/// Adds a user's restricted stories to the answer about the open ones, which all users share.
///
/// The two answers are of different moments, so they add up only if both went by the same access
/// lists. Otherwise a story could be in both or in neither, and the user asks one question about
/// all that they may read. Nobody shares that, which is why it is not the usual way.
final class RestrictedMatches {
  interface Homes {
    SearchResult ask(ListRequest request) throws InterruptedException;
  }

  private RestrictedMatches() {}

  static SearchResult addTo(
      SearchResult open, ListRequest asked, Authenticator.Pass user, Homes homes)
      throws InterruptedException {
    if (!isAmong(open.access().withheldFrom(), user)) {
      if (!isAmong(open.readers().keySet(), user)) {
        return open;
      }
      Authenticator.Pass reader = Labels.alike(user, open.readers().keySet());
      ListSources sources = open.partial() ? ListSources.ANY : open.sources();
      SearchResult restricted =
          homes.ask(new ListRequest(asked.query().restrictedTo(reader), sources));
      SearchResult sum = open.plus(restricted);
      boolean addsUp =
          open.access().digests().equals(restricted.access().digests())
              && !isAmong(restricted.access().withheldFrom(), user);
      if (addsUp || sum.partial()) {
        return sum;
      }
    }
    return homes.ask(new ListRequest(asked.query().allFor(user), asked.sources()));
  }

  private static boolean isAmong(Set<String> labels, Authenticator.Pass user) {
    return !labels.isEmpty() && !Collections.disjoint(labels, Labels.ofReader(user));
  }
}
