package org.quillhouse.node.signoff.feed;

import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.node.signoff.item.StandInHold;

/// Whom a page of the [Feed] is for. Any thread may call it.
public interface Readership {
  /// Whoever gets all words needs no hold in their place.
  Readership EVERYBODY = () -> (id, _) -> StandInHold.isDerived(id) ? Share.LEFT_OUT : Share.GIVEN;

  /// What becomes of a sign-off that is out.
  enum Share {
    GIVEN,
    LEFT_OUT,
    /// It cannot be told just now, so the cursor carries it.
    DELAYED
  }

  interface Rule {
    Share shareOf(String id, SignOffs signOffs);

    /// Whether a hold or a kill that is given is to be [bare][SignOffRecord#bare].
    default boolean getsBare(String id, SignOffs signOffs) {
      return false;
    }

    /// Whether an earlier page may have left this out, by another rule.
    default boolean mayHaveChangedSince(SignOffRecord signOff) {
      return false;
    }
  }

  /// Is called after the page's entries have been read, so a change of the readership that came
  /// before one of them applies to it.
  Rule read() throws InterruptedException, CoreBusyException;
}
