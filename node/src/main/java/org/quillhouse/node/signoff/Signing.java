package org.quillhouse.node.signoff;

import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.node.signoff.feed.Publisher;
import org.quillhouse.node.signoff.feed.SignOffStore;
import org.quillhouse.node.signoff.feed.SignedTextStore;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.node.signoff.item.SignOffSummary;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.node.signoff.item.SignedText;
import org.quillhouse.node.signoff.item.WireEntry;
import org.quillhouse.node.signoff.item.WireRules;

/// Answers an editor's request for a sign-off with its verdict in the story's ledger.
///
/// The checks depend on the time and on the draft, so one attempt at a request may pass them and
/// another fail. The first is published, the second's refusal is offered to the ledger, and both
/// are told whichever verdict came first. For any thread.
///
/// @param rebuild the cluster's latest, for as long as `store` serves
record Signing(
    SignOffStore store,
    Publisher publisher,
    SignOffLimit limit,
    InstantSource clock,
    long rebuild) {
  /// The story that the words come from, as this request's user may read it.
  interface Source {
    /// Throws a [HttpProblem] unless these very words are saved.
    VersionedText.Range prove(SignedText words) throws InterruptedException, CoreBusyException;

    /// Whether anybody may have written in it by then.
    default boolean mayHaveBegunBy(Instant time) throws InterruptedException, CoreBusyException {
      return true;
    }
  }

  /// @param draft the story that it was sent to, which may carry an archived one on
  /// @param checkToken throws if the user's token is no longer good
  record Attempt(
      SignOffRequest request, String user, String draft, Source source, Runnable checkToken) {}

  /// @throws HttpProblem 403 or 422 only if no attempt has gone out, or will
  SignOffSummary sign(SignOffs known, Attempt attempt)
      throws InterruptedException, CoreBusyException {
    attempt.checkToken.run();
    String key = attempt.request.key(known.story(), attempt.user);
    Optional<SignOffSummary> earlier = known.answerTo(key);
    if (earlier.isPresent()) {
      // Its node may have died before it could tell anybody.
      store.announce(known.story());
      return earlier.get();
    }
    SignOffs decided =
        attempt.request.changesNothingIn(known) ? known : decide(known, key, attempt);
    return decided.answerTo(key).orElseGet(() -> killOf(decided, attempt.request));
  }

  private SignOffs decide(SignOffs known, String key, Attempt attempt)
      throws InterruptedException, CoreBusyException {
    try {
      return publisher.publish(
          known, prepare(known, attempt), limit.isFull(known), clock.instant());
    } catch (HttpProblem problem) {
      if (problem.status() != 403 && problem.status() != 422) {
        throw problem;
      }
      limit.checkRoomToRefuse(attempt.user, known, problem);
      store.chargeStory(attempt.user, problem.detail().length());
      return publisher.refuse(known, WireEntry.Refused.of(key, attempt.user, problem));
    }
  }

  /// A hold or a kill of a killed item needs no verdict, and is answered with the kill.
  private SignOffSummary killOf(SignOffs signOffs, SignOffRequest request) {
    String followed = request.followedIdIn(signOffs).orElseThrow();
    return signOffs.summaryOf(signOffs.itemOf(followed, clock.instant()).latest());
  }

  /// A loss may have taken any of an older story's takes, so its numbers jump as revisions do. A
  /// story that the loss took whole leaves no trace, so only its id can show that it is new.
  private int leastTake(SignOffs known, Attempt attempt)
      throws InterruptedException, CoreBusyException {
    WireRules rules = publisher.rulesFor(known, clock.instant());
    boolean mayHaveLostTakes =
        !rules.loss().equals(Rebuilds.Loss.NEVER)
            && (!DrawnIds.wasDrawnAfter(known.story(), rules.loss().at())
                || !attempt.draft.equals(known.story())
                || known.ids().stream()
                    .limit(1)
                    .anyMatch(it -> known.isItemOlderThan(it, rules.loss()))
                || attempt.source.mayHaveBegunBy(rules.loss().at()));
    return mayHaveLostTakes ? rules.revisionAboveLost() : 1;
  }

  /// Makes the checks, and saves the words.
  private SignOffRecord prepare(SignOffs known, Attempt attempt)
      throws InterruptedException, CoreBusyException {
    SignOffRequest request = attempt.request;
    EarlierRefusals.check(store, List.of(known.story(), attempt.draft), attempt.user, request);
    Optional<SignOffRecord> followed = request.followedIn(known, store.lastLossOf(known.story()));
    limit.check(request, attempt.user, known, clock.instant());
    SignedText words = request.words();
    if (words == null) {
      return request.toRecord(
          attempt.user,
          attempt.draft,
          known,
          null,
          publisher.rulesFor(known, clock.instant()),
          rebuild);
    }
    request.checkTime(clock.instant(), store.lastLossOf(known.story()).at());
    // The ledger would refuse them too, but only after they had been stored.
    Optional<HttpProblem> objection =
        followed.flatMap(it -> WireRules.objectionTo(known, request.kind(), it));
    if (objection.isPresent()) {
      throw objection.get();
    }
    VersionedText.Range proof = attempt.source.prove(words);
    request.addTakeTo(
        proof, known, attempt.draft, request.beginsTake(proof) ? leastTake(known, attempt) : 0);
    // Words that must wait jump even after another shard's loss, to leave room for an InterimHold.
    Rebuilds.Loss loss = store.unconfirmedLoss().orElseGet(() -> store.lastLossOf(known.story()));
    SignOffRecord signOff =
        request.toRecord(
            attempt.user,
            attempt.draft,
            known,
            proof,
            new WireRules(loss, clock.instant()),
            rebuild);
    // The record is kept in its ledger, and twice in the feed log.
    List<String> bodies = Stream.of(proof.text(), proof.html()).filter(Objects::nonNull).toList();
    store.chargeStory(
        attempt.user,
        bodies.stream().mapToInt(String::length).sum() + 3 * signOff.encode().length());
    for (String body : bodies) {
      new SignedTextStore(store).put(signOff.source(), body);
    }
    attempt.checkToken.run();
    return signOff;
  }
}
