package org.quillhouse.node.signoff;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.signoff.feed.Feed;
import org.quillhouse.node.signoff.feed.SignOffRecord;
import org.quillhouse.node.signoff.feed.SignOffStore;
import org.quillhouse.node.signoff.feed.SignedText;
import org.quillhouse.sync.Names;
import org.quillhouse.text.edit.Edit;

/// The attempts at one request for a sign-off, on all nodes. Its checks depend on the time and on
/// other sign-offs, so one attempt may pass them and another fail. This keeps any from being
/// published once another has been refused.
///
/// Each request has an internal story. An attempt writes there that it has passed, or that the
/// request is refused, and then reads. So of two that disagree, at least one sees the other (R10).
/// One that has passed gives up if it sees a refusal. One that has passed and not given up may be
/// paused or dead, so a refusal is told only once its sign-off has been cancelled in the [Feed]. If
/// that is too late, the refused attempt publishes it instead.
///
/// An attempt that has passed may fail to publish, and cannot always say so. Its retries are
/// therefore not refused here for their age, or an outage would leave them at 503 for good. Words
/// that have been overtaken meanwhile still are, by [SignOffRequest#check].
///
/// It costs a sign-off one write and three reads. For any thread.
final class SignOffAttempts {
  private static final String NAME = "attempts.";

  /// Starts the id of every internal story that holds a request's attempts.
  static final String PREFIX = Names.INTERNAL + NAME;

  private static final String PASSED = "passed ";
  private static final String GAVE_UP = "gave-up ";
  private static final String REFUSED = "refused ";

  private record Refusal(int status, String detail) {}

  /// An attempt that has passed.
  ///
  /// @param story the one whose sign-offs it is for
  /// @param firstVolume of the feed log that it could be filed in
  private record Attempt(String nonce, String story, String signOffId, int firstVolume) {
    /// Empty for an attempt of an earlier build, which said only its nonce.
    static Optional<Attempt> parse(String text) {
      String[] words = text.split(" ", -1);
      return words.length == 1
          ? Optional.empty()
          : Optional.of(new Attempt(words[0], words[1], words[2], Integer.parseInt(words[3])));
    }

    String encode() {
      return nonce + " " + story + " " + signOffId + " " + firstVolume;
    }
  }

  private final SignOffStore store;
  private final Feed feed;
  private final String user;
  private final SignOffRequest request;
  private final String id;

  /// @param story the one under whose id the sign-offs are kept. A request is the same whichever
  ///   story of an archived one's line it is sent to.
  SignOffAttempts(
      SignOffStore store, Feed feed, String story, String user, SignOffRequest request) {
    this.feed = feed;
    this.store = store;
    this.user = user;
    this.request = request;
    String hash = SignedText.sha256Of(Json.MAPPER.writeValueAsString(List.of(user, request)));
    this.id = Names.attachedTo(story, NAME + hash);
  }

  /// For a request that was sent to `draft`, which is `origin` or carries it on. Earlier builds
  /// kept the attempts under `draft`, and a request that has some there goes on with those.
  static SignOffAttempts inLine(
      SignOffStore store,
      Feed feed,
      String origin,
      String draft,
      String user,
      SignOffRequest request)
      throws InterruptedException, CoreBusyException {
    var earlier = new SignOffAttempts(store, feed, draft, user, request);
    return draft.equals(origin) || store.read(earlier.id).isEmpty()
        ? new SignOffAttempts(store, feed, origin, user, request)
        : earlier;
  }

  /// Returns what `checks` makes, or what an earlier attempt has filed. It may then be published.
  ///
  /// @throws HttpProblem 403 or 422 only if no attempt has been or will be published
  SignOffRecord admit(Instant now, ConcurrencyLimit.Work<SignOffRecord> checks)
      throws InterruptedException, CoreBusyException {
    List<Edit.SignOff> earlier = store.read(id);
    if (refusalIn(earlier).isPresent()) {
      return settle();
    }
    SignOffRecord signOff;
    try {
      if (withPrefix(PASSED, earlier).isEmpty()) {
        request.checkTime(now);
      }
      signOff = checks.run();
    } catch (HttpProblem problem) {
      if (problem.status() == 403 || problem.status() == 422) {
        store.chargeStory(user, problem.detail().length());
        var refusal = new Refusal(problem.status(), problem.detail());
        store.enter(id, REFUSED + Json.MAPPER.writeValueAsString(refusal));
        return settle();
      }
      throw problem;
    }
    String nonce = UUID.randomUUID().toString();
    String attempt = new Attempt(nonce, signOff.story(), signOff.id(), feed.openVolume()).encode();
    if (refusalIn(pass(attempt)).isPresent()) {
      store.enter(id, GAVE_UP + attempt);
      return settle();
    }
    return signOff;
  }

  /// Returns what all attempts have written.
  private List<Edit.SignOff> pass(String attempt) throws InterruptedException, CoreBusyException {
    try {
      store.enter(id, PASSED + attempt);
      return store.read(id);
    } catch (HttpProblem | CoreBusyException failure) {
      // The write may be saved much later, when another attempt has been refused.
      store.enterUnconfirmed(id, GAVE_UP + attempt);
      throw failure;
    }
  }

  /// Once a refusal is saved, throws that, or returns the sign-off that it came too late for.
  private SignOffRecord settle() throws InterruptedException, CoreBusyException {
    // A read is not atomic. Only one that began after the refusal was saved has all that passed.
    List<Edit.SignOff> attempts = store.read(id);
    Refusal refusal =
        refusalIn(attempts).orElseThrow(() -> HttpProblem.notNow("Send the same request again."));
    List<String> underWay = underWayIn(attempts);
    List<Attempt> known =
        underWay.stream()
            .flatMap(it -> Attempt.parse(it).stream())
            .sorted(Comparator.comparingInt(Attempt::firstVolume))
            .toList();
    // The first vote on a sign-off must follow a search from the earliest volume.
    for (Attempt attempt : known) {
      Optional<SignOffRecord> filed =
          feed.cancel(attempt.story(), attempt.signOffId(), attempt.firstVolume());
      if (filed.isPresent()) {
        return filed.get();
      }
    }
    if (known.size() == underWay.size()) {
      throw new HttpProblem(refusal.status(), refusal.detail());
    }
    throw HttpProblem.notNow(
        "Another attempt at this sign-off may still go out. This one was refused: "
            + refusal.detail());
  }

  /// If the request is refused, gives the story and the sign-off's id of each attempt that had
  /// passed and not given up.
  static void forEachRefused(List<Edit.SignOff> attempts, BiConsumer<String, String> each) {
    if (refusalIn(attempts).isPresent()) {
      underWayIn(attempts).stream()
          .flatMap(it -> Attempt.parse(it).stream())
          .forEach(it -> each.accept(it.story(), it.signOffId()));
    }
  }

  private static List<String> underWayIn(List<Edit.SignOff> attempts) {
    var underWay = new ArrayList<>(withPrefix(PASSED, attempts));
    underWay.removeAll(withPrefix(GAVE_UP, attempts));
    return underWay;
  }

  private static Optional<Refusal> refusalIn(List<Edit.SignOff> attempts) {
    return withPrefix(REFUSED, attempts).stream()
        .findFirst()
        .map(json -> Json.MAPPER.readValue(json, Refusal.class));
  }

  private static List<String> withPrefix(String prefix, List<Edit.SignOff> attempts) {
    return attempts.stream()
        .map(Edit.SignOff::statement)
        .filter(it -> it.startsWith(prefix))
        .map(it -> it.substring(prefix.length()))
        .toList();
  }
}
