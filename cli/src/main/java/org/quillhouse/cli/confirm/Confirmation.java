package org.quillhouse.cli.confirm;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.quillhouse.node.config.SetupException;

/// Shows every [Proposal], asks once, and only then puts any in force.
///
/// @param isAgreed asks the admin a question
record Confirmation(PrintWriter out, Predicate<String> isAgreed) {
  /// One kind's failure does not keep the others waiting.
  <T> void decide(List<T> kinds, Function<T, Optional<Proposal>> propose) {
    var proposals = new ArrayList<Proposal>();
    var failures = new LinkedHashSet<String>();
    forEach(kinds, kind -> propose.apply(kind).ifPresent(proposals::add), failures);
    if (!proposals.isEmpty()) {
      showAndAsk(proposals);
      forEach(proposals, it -> out.println(it.putInForce().get()), failures);
    }
    if (!failures.isEmpty()) {
      throw new SetupException("something may still wait: " + String.join("; ", failures));
    } else if (proposals.isEmpty()) {
      out.println("Nothing waits for an admin.");
    }
  }

  private void showAndAsk(List<Proposal> proposals) {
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
  }

  private static <T> void forEach(List<T> all, Consumer<T> work, Set<String> failures) {
    for (T each : all) {
      try {
        work.accept(each);
      } catch (SetupException e) {
        failures.add(e.getMessage());
      }
    }
  }
}
