package org.quillhouse.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.edit.ApplyResult;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Preconditions;

/// Searches *every* small history of three authors for a breach of the promise: two characters that
/// an author typed one after the other are never separated by text from anyone who had not yet
/// received the second.
///
/// Each step picks an author, any set of earlier edits that they could have received, and any
/// insert or delete of one character. `-Dedits=6` searches deeper, and takes some minutes.
class NoInterleavingTest {
  private static final int EDITS = Integer.getInteger("edits", 5);
  private static final List<Author> AUTHORS =
      List.of(new Author("ana", 1), new Author("ben", 1), new Author("cy", 1));

  @Test
  void noSmallHistorySplitsARun() {
    var search = new Search(new Shipped());
    assertThat(search.splits).isZero();
    assertThat(search.histories).isGreaterThan(600_000);
  }

  @Test
  void theSearchCatchesPlainFugue() {
    assertThat(new Search(new Naive(NaiveText.Rule.PLAIN_FUGUE)).splits).isPositive();
  }

  /// A tie rule, asked afresh about each set of edits.
  private interface Rule {
    String text(List<Edit> edits);

    Edit insert(List<Edit> edits, Author author, int at, String letter);

    Edit delete(List<Edit> edits, Author author, int at);
  }

  private record Shipped() implements Rule {
    @Override
    public String text(List<Edit> edits) {
      return replica(edits).text();
    }

    @Override
    public Edit insert(List<Edit> edits, Author author, int at, String letter) {
      return replica(edits).insert(author, at, letter, 0);
    }

    @Override
    public Edit delete(List<Edit> edits, Author author, int at) {
      return replica(edits).delete(author, at, at + 1, 0).getFirst();
    }

    private static Replica replica(List<Edit> edits) {
      var replica = new Replica();
      for (Edit edit : edits) {
        Preconditions.checkState(
            replica.apply(edit) instanceof ApplyResult.Applied, "a view has a gap");
      }
      return replica;
    }
  }

  private record Naive(NaiveText.Rule rule) implements Rule {
    @Override
    public String text(List<Edit> edits) {
      return new NaiveText(rule, edits).text();
    }

    @Override
    public Edit insert(List<Edit> edits, Author author, int at, String letter) {
      return new NaiveText(rule, edits).insert(author, at, letter);
    }

    @Override
    public Edit delete(List<Edit> edits, Author author, int at) {
      return new NaiveText(rule, edits).delete(author, at);
    }
  }

  /// The nth step inserts the nth letter, if it inserts.
  ///
  /// @param view the earlier steps that its author had, a bit each
  /// @param follows the letter that its author had just typed, if this one went right after it
  private record Step(Edit edit, int view, @Nullable String follows) {}

  private static final class Search {
    private final Rule rule;
    private final List<Step> steps = new ArrayList<>();
    long histories;
    long splits;

    Search(Rule rule) {
      this.rule = rule;
      extend();
      System.out.printf("%s: %,d of %,d histories split a run%n", rule, splits, histories);
    }

    private void extend() {
      for (Author author : AUTHORS) {
        int last = steps.size() - 1;
        while (last >= 0 && !steps.get(last).edit().author().equals(author)) {
          last--;
        }
        for (int view = 0; view < 1 << steps.size(); view++) {
          if ((last < 0 || has(view, last)) && hasAllThatItsStepsHad(view)) {
            tryEveryEdit(author, view, last < 0 ? "" : letter(last));
          }
        }
      }
    }

    private void tryEveryEdit(Author author, int view, String lastTyped) {
      List<Edit> edits = edits(view);
      String text = rule.text(edits);
      for (int at = 0; at <= text.length(); at++) {
        boolean follows = at > 0 && text.substring(at - 1, at).equals(lastTyped);
        Edit insert = rule.insert(edits, author, at, letter(steps.size()));
        visit(new Step(insert, view, follows ? lastTyped : null));
        if (at < text.length()) {
          visit(new Step(rule.delete(edits, author, at), view, null));
        }
      }
    }

    private void visit(Step step) {
      steps.add(step);
      histories++;
      splits += isSplit(rule.text(edits(-1))) ? 1 : 0;
      if (steps.size() < EDITS) {
        extend();
      }
      steps.removeLast();
    }

    private boolean isSplit(String text) {
      for (int second = 0; second < steps.size(); second++) {
        String first = steps.get(second).follows();
        if (first != null && text.contains(first)) {
          for (int at = text.indexOf(first) + 1; at < text.indexOf(letter(second)); at++) {
            if (!has(steps.get(text.charAt(at) - 'a').view(), second)) {
              return true;
            }
          }
        }
      }
      return false;
    }

    private boolean hasAllThatItsStepsHad(int view) {
      return IntStream.range(0, steps.size())
          .allMatch(step -> !has(view, step) || (steps.get(step).view() & ~view) == 0);
    }

    private List<Edit> edits(int view) {
      return IntStream.range(0, steps.size())
          .filter(step -> has(view, step))
          .mapToObj(step -> steps.get(step).edit())
          .toList();
    }

    private static boolean has(int view, int step) {
      return (view & (1 << step)) != 0;
    }

    private static String letter(int step) {
      return Character.toString('a' + step);
    }
  }
}
