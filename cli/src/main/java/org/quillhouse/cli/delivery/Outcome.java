package org.quillhouse.cli.delivery;

import java.util.Optional;
import org.quillhouse.node.signoff.FeedRoutes;

/// How one attempt to post a revision to a customer ended.
sealed interface Outcome {
  /// The customer answered with a 2xx.
  record Taken() implements Outcome {}

  /// It is not to be posted, now or later.
  ///
  /// @param instead is owed in its place, since the feed may have listed that by an older purchase
  record LeftOut(Optional<FeedRoutes.Push> instead) implements Outcome {
    LeftOut() {
      this(Optional.empty());
    }
  }

  /// The cluster does not permit it yet.
  record NotYet(long waitMillis) implements Outcome {}

  /// @param retryAfterMillis as the customer asked, or 0
  record Failed(Fault fault, String why, long retryAfterMillis) implements Outcome {}

  enum Fault {
    /// No answer came. Another deliverer might get one.
    UNREACHED,
    /// Its gateway had the post, and got no answer to it. The item may be the cause.
    TIMED_OUT,

    /// The customer takes nothing just now.
    BUSY,
    /// The customer may never take this item.
    REFUSED
  }
}
