package org.quillhouse.node.signoff;

import java.time.InstantSource;
import java.util.List;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.signoff.feed.Publisher;
import org.quillhouse.node.signoff.item.Fate;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.node.token.ClockSkew;

/// Decides whether somebody below an editor may fetch a sign-off. They get what the feed lists,
/// except the words of a killed item. For any thread.
record CustomerAccess(Publisher publisher, InstantSource clock) {
  static HttpProblem notFound() {
    return HttpProblem.notFound("There is no such sign-off.");
  }

  /// Throws a [HttpProblem] unless they may have `signOff`, which is one of `known`.
  void check(SignOffs known, SignOffRecord signOff) throws InterruptedException, CoreBusyException {
    checkNotStopped(known, signOff);
    if (signOff.isEmbargoedAt(clock.instant().plus(ClockSkew.DIFFER_BY_AT_MOST))) {
      throw underEmbargo();
    } else if (signOff.isEmbargoedAt(clock.instant())) {
      // A node whose clock is ahead may have listed it in the feed already.
      Thread.sleep(ClockSkew.DIFFER_BY_AT_MOST);
      check(publisher.signOffsOf(known.story()), signOff);
      return;
    }
    SignOffs decided = publisher.letOut(known, List.of(signOff.id()), clock.instant());
    checkNotStopped(decided, signOff);
    if (decided.fateOf(signOff.id()).orElseThrow() == Fate.WAITING) {
      throw underEmbargo();
    }
  }

  private static void checkNotStopped(SignOffs signOffs, SignOffRecord signOff) {
    boolean hasWords = signOff.kind().hasWords();
    Fate fate = signOffs.fateOf(signOff.id()).orElseThrow();
    if (!hasWords && signOff.cameBeforeLedgers()) {
      // The releases that had no ledgers listed every hold and kill, even of what was never out.
      return;
    } else if (fate == Fate.KEPT_IN) {
      throw hasWords ? gone("This sign-off was withdrawn while under embargo.") : notFound();
    } else if (hasWords && signOffs.isKilled(signOff.id())) {
      throw gone("This item has been killed.");
    } else if (fate == Fate.IN_DOUBT) {
      throw gone("This sign-off has been held since a restore, or a loss of disks.");
    }
  }

  private static HttpProblem underEmbargo() {
    return new HttpProblem(403, "This is under embargo.");
  }

  private static HttpProblem gone(String detail) {
    return new HttpProblem(410, detail);
  }
}
