package org.quillhouse.node.signoff.feed;

import java.time.Instant;
import java.util.Collection;
import java.util.Optional;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.signoff.item.SignOffKind;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.node.signoff.item.WireEntry;
import org.quillhouse.node.signoff.item.WireRules;

/// Takes each request to a verdict in its story's ledger, so that the feed misses none that goes
/// out.
///
/// A request is filed in a [FeedLane], and only then decided. So whatever a ledger has taken is in
/// the feed. A node may die between the writes, and whoever reads the request in the log then has
/// it decided.
///
/// None of this reads or writes the draft. For any thread.
public final class Publisher {
  private final SignOffStore store;
  private final SignOffLedgers ledgers;
  private final FeedLanes lanes;

  Publisher(SignOffStore store, FeedLanes lanes) {
    this.store = store;
    this.lanes = lanes;
    ledgers = new SignOffLedgers(store);
  }

  public SignOffs signOffsOf(String story) throws InterruptedException, CoreBusyException {
    return ledgers.read(story);
  }

  /// Files a request, and returns its ledger once that has decided. If it throws, the request may
  /// still go out.
  ///
  /// @param known the ledger as it was last read, here and below
  /// @param isFull whether the ledger has room only for kills
  /// @throws HttpProblem 422 if its editor has too many embargoes in its hour
  public SignOffs publish(SignOffs known, SignOffRecord request, boolean isFull, Instant now)
      throws InterruptedException, CoreBusyException {
    FeedLanes.Write write = it -> it.fileIfRoom(request);
    FeedLanes.Filing filing =
        request.kind().hasWords()
            ? lanes.file(request.story(), write)
            : lanes.fileUrgently(request.story(), write);
    SignOffs latest =
        isFull && request.kind() == SignOffKind.KILL
            ? new KillTurns(store, ledgers).await(request, rulesFor(known, now))
            : known;
    return decide(latest, request, filing, now);
  }

  /// The same for a request that has been filed before, and so is not refused for room.
  SignOffs publishAgain(SignOffs known, SignOffRecord request, Instant now)
      throws InterruptedException, CoreBusyException {
    return decide(known, request, lanes.file(request.story(), it -> it.file(request)), now);
  }

  /// Records a refusal, unless the request has a verdict by now.
  public SignOffs refuse(SignOffs known, WireEntry.Refused refusal)
      throws InterruptedException, CoreBusyException {
    return enter(known, refusal.key(), refusal);
  }

  /// Ends the wait of each of these sign-offs whose embargo is over.
  public SignOffs letOut(SignOffs known, Collection<String> ids, Instant now)
      throws InterruptedException, CoreBusyException {
    WireRules rules = rulesFor(known, now);
    return ledgers.append(known, it -> rules.letOut(it, ids));
  }

  /// Has a request decided that was found in a log. Many polls find it at once, and one does.
  SignOffs finish(SignOffs known, SignOffRecord request, FeedLanes.Filing found, Instant now)
      throws InterruptedException, CoreBusyException {
    WireRules rules = rulesFor(known, now);
    if (rules.decide(known, request).isEmpty()) {
      return known;
    }
    return ledgers.inTurn(
        known.story(),
        () -> {
          SignOffs signOffs = ledgers.read(known.story());
          if (rules.decide(signOffs, request).isEmpty()) {
            return signOffs;
          }
          // It may have come too late for those who had left a full volume.
          return found.lane().log().isFull(found.volume())
              ? publishAgain(signOffs, request, now)
              : decide(signOffs, request, found, now);
        });
  }

  /// Keeps in the words that have waited since before a loss.
  SignOffs keepIn(SignOffs known, Instant now) throws InterruptedException, CoreBusyException {
    return ledgers.append(known, rulesFor(known, now)::keepIn);
  }

  /// @param name the sign-off's id, or the request's key
  SignOffs enter(SignOffs known, String name, WireEntry verdict)
      throws InterruptedException, CoreBusyException {
    return ledgers.append(known, it -> WireRules.unlessDecided(it, name, verdict));
  }

  private SignOffs decide(SignOffs known, SignOffRecord filed, FeedLanes.Filing filing, Instant now)
      throws InterruptedException, CoreBusyException {
    WireRules rules = rulesFor(known, now);
    // First, so that a node which dies here has not dropped the stop.
    SignOffs repeated =
        !filed.kind().hasWords() && rules.hasLostVerdict(known, filed)
            ? publishAgain(known, rules.repeatOf(filed, rules.loss().rebuild()), now)
            : known;
    SignOffs decided =
        ledgers.append(
            repeated, it -> rules.decide(it, filed).map(next -> unlessArchived(filed, next)));
    store.announce(filed.story());
    Optional<WireEntry> verdict = decided.verdictOn(filed.id());
    if (verdict.isPresent()) {
      if (filed.kind() == SignOffKind.KILL
          && new KillCopies(store, lanes)
              .tryToCopy(filed, filing.lane().log().idOf(filing.volume()))) {
        // The volume's homes may have died before the polls that the first news woke could read it.
        store.announce(filed.story());
      }
      var copy = new FeedLine.Verdict(filed.story(), filed.id(), verdict.get());
      filing.lane().log().tryToCopy(copy, filing.volume());
    }
    return decided;
  }

  /// The successor may since have other words or a later embargo, and `purge` counts on no new
  /// item.
  private WireEntry unlessArchived(SignOffRecord filed, WireEntry next) {
    if (next instanceof WireEntry.Taken
        && filed.kind().hasWords()
        && store.isArchived(filed.source())) {
      var problem =
          new HttpProblem(422, "The story was archived first. Sign the words in its successor.");
      return WireEntry.Refused.of(filed.key(), filed.by(), problem);
    }
    return next;
  }

  public WireRules rulesFor(SignOffs signOffs, Instant now) {
    return new WireRules(store.lastLossOf(signOffs.story()), now);
  }
}
