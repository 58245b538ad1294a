package org.quillhouse.cli.confirm;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.cli.common.CustomerNotes;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.delivery.ConfirmRoutes;
import org.quillhouse.node.delivery.WireProposal;
import org.quillhouse.node.signoff.customer.Customer;
import org.quillhouse.node.signoff.customer.WireLoss;

/// The words that customers do not get after a loss, until an admin vouches that every lost kill
/// has been repeated and that the customers' records are right.
final class WaitingWire implements Waiting {
  @Override
  public Optional<Proposal> propose(AdminClient admin, ClusterFolder folder) {
    ConfirmRoutes.Request request = notedIn(folder);
    return Optional.ofNullable(
            admin
                .askAny("POST", ConfirmRoutes.PROPOSAL, request, ConfirmRoutes.Answer.class)
                .proposal())
        .map(it ->
            new Proposal(
                linesOf(it),
                questionsOn(it),
                () -> {
                  var shown =
                      new ConfirmRoutes.Request(request.noted(), request.revocations(), it.tag());
                  admin.askAny("POST", ConfirmRoutes.CONFIRMATION, shown, Map.class);
                  return "Customers get words again.";
                }));
  }

  private static ConfirmRoutes.Request notedIn(ClusterFolder folder) {
    try {
      List<Path> own = List.of(folder.path());
      return new ConfirmRoutes.Request(
          CustomerNotes.setSince(Instant.MIN, own), CustomerNotes.revocationsIn(own), "");
    } catch (IOException e) {
      throw new SetupException("cannot read the customers in " + folder.path(), e);
    }
  }

  private static List<String> questionsOn(WireProposal proposal) {
    String when =
        proposal.backedUpAt() == null
            ? "that the loss may have taken"
            : "sent after %s, or taken by an earlier loss that was never confirmed"
                .formatted(proposal.backedUpAt());
    return Stream.of(
            "Have the editors repeated every kill, hold and correction %s?".formatted(when),
            "Are these all the customers' records, are they right, and is every former customer revoked?",
            proposal.unasked())
        .filter(Objects::nonNull)
        .toList();
  }

  private static List<String> linesOf(WireProposal proposal) {
    var lines = new ArrayList<String>();
    lines.add(
        "Since the restore or rebuild at %s, wire customers get only holds and kills."
            .formatted(proposal.lostAt()));
    lines.add(
        "If a kill, a hold or a correction was lost, the words that it stopped will go out again.");
    lines.add(
        "Compare the desk's lists with what a customer has received. An item can be killed by its uri.");
    if (!proposal.dropped().isEmpty()) {
      lines.add(WireLoss.DROPPED);
      proposal.dropped().forEach(it -> lines.add("  " + it));
    }
    lines.add(
        proposal.records().isEmpty() ? "No customer has a record." : "The customers' records:");
    for (WireProposal.Line line : proposal.records()) {
      Customer.Terms terms = line.customer().terms();
      lines.add("  %s: %s".formatted(terms.name(), wordsFor(terms)));
      if (proposal.revoked().contains(terms.name())) {
        lines.add("    It is revoked, so nothing is pushed to it until a `customer set`.");
      }
      if (line.isPutBack()) {
        lines.add(
            "    The cluster lacks this. It is put back from this folder's last `customer set`.");
      } else if (line.noted() != null) {
        lines.add("    This folder's last `customer set` differs: " + wordsFor(line.noted()));
      }
    }
    lines.add(
        "A wire user with no record gets every item. `customer set` makes or changes a record.");
    return lines;
  }

  private static String wordsFor(Customer.Terms terms) {
    var words = new StringJoiner("; ").setEmptyValue("every item");
    addFilter(words, "desks", terms.purchase().desks());
    addFilter(words, "languages", terms.purchase().languages());
    addFilter(words, "subjects", terms.purchase().subjects());
    // A URL may have a password in it.
    String url = terms.push().replaceFirst("//[^/]*@", "//");
    return words + (url.isEmpty() ? "" : "; pushed to %s as %s".formatted(url, terms.format()));
  }

  private static void addFilter(StringJoiner words, String name, List<String> values) {
    if (!values.isEmpty()) {
      words.add(name + " " + String.join(", ", values));
    }
  }
}
