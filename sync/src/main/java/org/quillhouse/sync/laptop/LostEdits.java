package org.quillhouse.sync.laptop;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.Receipt;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Prerequisites;
import org.quillhouse.text.history.History;

/// The saved edits that this laptop has and a restored cluster lacks, on one [Subscription] (R8).
/// The browser's `lost-edits.ts` has the same rules.
///
/// The laptop shows its receipts, and then only answers what the node fetches. Steps for which it
/// has no receipt that the node can check wait for their author, and so does whatever builds on
/// them. If that author is the user, the laptop offers the steps itself, and the return begins
/// again once they are saved.
final class LostEdits {
  private final String user;
  private final Supplier<History> history;
  private final int subscriptionId;
  private final Consumer<Request> send;

  /// For other users' authors, the first step that the cluster lacks.
  private final Map<Author, Integer> firstLacked = new HashMap<>();

  /// For each author that the node is fetching, the next step to send.
  private final Map<Author, Integer> next = new HashMap<>();

  /// For the user's authors, the first step that was not known to be saved when the return began.
  private final Map<Author, Integer> firstOwnUnsaved = new HashMap<>();

  /// The authors that the node has fetched.
  private List<Author> fetched = List.of();

  /// The user's steps for which it had to leave some of those behind.
  private List<Id> neededOwn = List.of();

  private boolean isReturning;
  private boolean differs;
  private boolean hasShownRecords;

  LostEdits(String user, Supplier<History> history, int subscriptionId, Consumer<Request> send) {
    this.user = user;
    this.history = history;
    this.subscriptionId = subscriptionId;
    this.send = send;
  }

  /// Whether the node has yet to finish with the receipts that it was shown.
  boolean isReturning() {
    return isReturning;
  }

  /// Whether the cluster has saved other content under ids that this copy has.
  boolean differs() {
    return differs;
  }

  /// Whether the cluster lacks any of other users' steps.
  boolean areLacked() {
    return !firstLacked.isEmpty();
  }

  /// The users whose steps this laptop cannot return.
  List<String> awaitedUsers() {
    return firstLacked.keySet().stream()
        .filter(author -> !isReturning && (neededOwn.isEmpty() || !fetched.contains(author)))
        .map(Author::user)
        .distinct()
        .sorted()
        .toList();
  }

  /// Whether a step of the user's that held up the return has been saved, so that more can follow.
  boolean mustBeginAgain(ToIntFunction<Author> acknowledged) {
    return areLacked()
        && !differs
        && neededOwn.stream().anyMatch(it -> it.number() < acknowledged.applyAsInt(it.author()));
  }

  /// Shows the receipts for steps that are lacked, and all that an earlier cluster issued. Those
  /// reveal a copy that differs, and tell the node whether the story has changed since the restore.
  void begin(
      List<Id> lackedSteps,
      Map<Author, Integer> firstUnacknowledged,
      List<Receipt> receipts,
      long issuer) {
    firstOwnUnsaved.putAll(firstUnacknowledged);
    var lacked = new HashMap<Author, Integer>();
    for (Id step : lackedSteps) {
      lacked.put(step.author(), step.number());
      if (step.author().user().equals(user)) {
        firstOwnUnsaved.put(step.author(), step.number());
      } else if (step.number() < history.get().count(step.author())) {
        firstLacked.put(step.author(), step.number());
      }
    }
    List<Receipt> shown =
        receipts.stream()
            .filter(it ->
                it.issuer() != issuer
                    || it.count() > lacked.getOrDefault(it.author(), Integer.MAX_VALUE))
            .toList();
    isReturning = !shown.isEmpty();
    for (int from = 0, to; from < shown.size(); from = to) {
      to = Math.min(shown.size(), from + Protocol.RECEIPTS_PER_MESSAGE);
      send.accept(
          new Request.ShowReceipts(subscriptionId, to < shown.size(), shown.subList(from, to)));
    }
  }

  /// Answers a Fetch that comes before Live, from a node that would turn this laptop away. It names
  /// the access records that the cluster has lost.
  void showReceiptsOf(List<Id> records, List<Receipt> receipts) {
    Set<Author> authors = records.stream().map(Id::author).collect(Collectors.toSet());
    List<Receipt> shown =
        receipts.stream()
            .filter(it -> authors.contains(it.author()))
            .limit(Protocol.RECEIPTS_PER_MESSAGE)
            .toList();
    hasShownRecords = true;
    send.accept(new Request.ShowReceipts(subscriptionId, false, shown));
  }

  boolean hasShownRecords() {
    return hasShownRecords;
  }

  /// @param from where to begin, or nothing to go on
  void onFetch(List<Id> from) {
    if (!from.isEmpty()) {
      next.clear();
      from.forEach(step -> next.put(step.author(), step.number()));
    }
    List<Edit> edits = history.get().lackingOf(next, Protocol.OFFER_WEIGHT);
    edits.forEach(edit -> next.put(edit.author(), edit.end()));
    send.accept(new Request.Return(subscriptionId, Batch.pack(edits)));
  }

  /// @param firstUnsaved of each author that was fetched, which the stream may have yet to show
  void onReturned(List<Id> firstUnsaved, List<Author> differing) {
    firstUnsaved.forEach(step -> onSaved(step.author(), step.number()));
    isReturning = false;
    differs |= !differing.isEmpty();
    fetched = firstUnsaved.stream().map(Id::author).toList();
    neededOwn =
        firstUnsaved.stream()
            .filter(step -> firstLacked.containsKey(step.author()))
            .flatMap(step -> transactionAt(step).stream())
            .flatMap(edit -> Prerequisites.referencesOf(edit).stream())
            .filter(
                it -> it.number() >= firstOwnUnsaved.getOrDefault(it.author(), Integer.MAX_VALUE))
            .toList();
  }

  private List<Edit> transactionAt(Id step) {
    Edit first = history.get().firstEditOf(step.author(), step.number(), Integer.MAX_VALUE);
    int end = Math.max(first.end(), first.number() + first.transactionSteps());
    return history.get().editsOf(step.author(), step.number(), end);
  }

  /// The cluster has saved `count` steps of `author`, whoever brought them.
  void onSaved(Author author, int count) {
    firstLacked.computeIfPresent(
        author, (_, first) -> count < history.get().count(author) ? Math.max(first, count) : null);
  }

  /// Whether `edit` refers to a step that is lacked. A node could only hold it, and seem slow.
  boolean holdsUp(Edit edit) {
    return Prerequisites.referencesOf(edit).stream()
        .anyMatch(it -> it.number() >= firstLacked.getOrDefault(it.author(), Integer.MAX_VALUE));
  }
}
