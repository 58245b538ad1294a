package org.quillhouse.sync.node.returns;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.env.ReceiptSigner;
import org.quillhouse.sync.protocol.Receipt;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.history.History;

/// Finds out which of a laptop's receipts are true. It sums each author's steps as the receipt's
/// issuer did: first those that are saved here, and then those that only the laptop has. It keeps
/// the sums and none of the steps.
final class ReceiptCheck {
  /// One receipt whose issuer's key is known, and the checksum of its steps so far.
  private static final class Claim {
    final Receipt receipt;
    final ReceiptSigner signer;

    /// How many of its steps were saved when the check began.
    final int savedSteps;

    int summedSteps;
    long sum;

    Claim(Receipt receipt, ReceiptSigner signer, int savedSteps) {
      this.receipt = receipt;
      this.signer = signer;
      this.savedSteps = savedSteps;
    }

    void add(Edit edit) {
      if (summedSteps < receipt.count()) {
        summedSteps = Math.min(edit.end(), receipt.count());
        sum += signer.checksum().of(edit.slice(edit.number(), summedSteps));
      }
    }
  }

  private final String story;
  private final History saved;
  private final Map<Author, List<Claim>> claims = new TreeMap<>();
  private final ArrayDeque<Claim> unsummed = new ArrayDeque<>();

  /// For each author whose receipts reach past its saved steps, the furthest that one does.
  private final Map<Author, Integer> claimed = new HashMap<>();

  /// For each of those with steps that the laptop has yet to send, the next.
  private final Map<Author, Integer> expected = new TreeMap<>();

  private final List<Id> firstLacked;

  ReceiptCheck(String story, History saved, Collection<Receipt> receipts, NodeContext context) {
    this.story = story;
    this.saved = saved;
    for (Receipt receipt : receipts) {
      ReceiptSigner signer = context.signerOf(receipt.issuer());
      if (signer == null) {
        continue;
      }
      Author author = receipt.author();
      var claim = new Claim(receipt, signer, Math.min(receipt.count(), saved.count(author)));
      claims.computeIfAbsent(author, _ -> new ArrayList<>(1)).add(claim);
      unsummed.add(claim);
      if (claim.savedSteps < receipt.count()) {
        claimed.merge(author, receipt.count(), Math::max);
        expected.put(author, claim.savedSteps);
      }
    }
    firstLacked =
        expected.entrySet().stream().map(it -> new Id(it.getKey(), it.getValue())).toList();
  }

  /// Where the steps begin that the laptop must send.
  List<Id> firstLacked() {
    return firstLacked;
  }

  /// Sums saved steps of about this weight, and says whether any are left.
  boolean sumSaved(int weight) {
    for (int room = weight; room > 0 && !unsummed.isEmpty(); ) {
      Claim claim = unsummed.element();
      if (claim.summedSteps == claim.savedSteps) {
        unsummed.remove();
      } else {
        int to = Math.min(claim.savedSteps, claim.summedSteps + weight);
        Edit edit = saved.firstEditOf(claim.receipt.author(), claim.summedSteps, to);
        claim.add(edit);
        room -= edit.weight();
      }
    }
    return !unsummed.isEmpty();
  }

  /// The part of a laptop's batch that the receipts speak of. It may have later steps too.
  List<Edit> claimedOf(List<Edit> batch) {
    var edits = new ArrayList<Edit>(batch.size());
    for (Edit edit : batch) {
      int end = Math.min(edit.end(), claimed.getOrDefault(edit.author(), 0));
      if (edit.number() < end) {
        edits.add(edit.slice(edit.number(), end));
      }
    }
    return edits;
  }

  /// Sums the next of the laptop's edits, which [#claimedOf] gave.
  void sumLacked(List<Edit> edits) {
    for (Edit edit : edits) {
      Author author = edit.author();
      if (!expected.remove(author, edit.number())) {
        throw new MalformedException("returned edits are not the ones that were fetched");
      }
      if (edit.end() < claimed.getOrDefault(author, 0)) {
        expected.put(author, edit.end());
      }
      claims.getOrDefault(author, List.of()).forEach(claim -> claim.add(edit));
    }
  }

  boolean expectsMore() {
    return !expected.isEmpty();
  }

  List<Receipt> trueReceipts() {
    return receiptsThat(this::isTrue);
  }

  /// Those that no key of their issuer gives for these steps.
  List<Receipt> falseReceipts() {
    return receiptsThat(claim -> !isTrue(claim));
  }

  private List<Receipt> receiptsThat(Predicate<Claim> test) {
    return claims.values().stream()
        .flatMap(List::stream)
        .filter(test)
        .map(it -> it.receipt)
        .toList();
  }

  private boolean isTrue(Claim claim) {
    Receipt receipt = claim.receipt;
    return claim.summedSteps == receipt.count()
        && claim.signer.hasIssued(receipt, story, claim.sum);
  }
}
