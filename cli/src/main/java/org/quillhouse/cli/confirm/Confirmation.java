package org.quillhouse.cli.confirm;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.quillhouse.node.config.SetupException;

/// Shows every [Proposal], asks once, and only then puts any in force.
///
/// @param isAgreed asks the admin a question
record Confirmation(PrintWriter out, Predicate<String> isAgreed) {
  void decide(List<Proposal> proposals) {
    if (proposals.isEmpty()) {
      out.println("Nothing waits for an admin.");
      return;
    }
    for (Proposal proposal : proposals) {
      proposal.lines().forEach(out::println);
      out.println();
    }
    out.flush();
    var questions = new ArrayList<String>();
    proposals.forEach(it -> questions.addAll(it.questions()));
    questions.add(
        questions.isEmpty()
            ? "Put all this in force?"
            : "If so, put all this in force? If not, answer no, see to it, and run this again.");
    if (!isAgreed.test(String.join(System.lineSeparator(), questions))) {
      throw new SetupException("nothing was put in force; answer yes, or add --yes");
    }
    putInForce(proposals);
  }

  /// One kind's failure does not keep the others waiting.
  private void putInForce(List<Proposal> proposals) {
    var failures = new ArrayList<String>();
    for (Proposal proposal : proposals) {
      try {
        out.println(proposal.putInForce().get());
      } catch (SetupException e) {
        failures.add(e.getMessage());
      }
    }
    if (!failures.isEmpty()) {
      throw new SetupException(
          "not all is in force, so run this again: " + String.join("; ", failures));
    }
  }
}
