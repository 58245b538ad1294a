package org.quillhouse.trials.cost;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.cost.EditRecipe.Act.DELETE;
import static org.quillhouse.trials.cost.EditRecipe.Act.INSERT_RIGHT;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.quillhouse.trials.cost.EditRecipe.Aim;
import org.quillhouse.trials.cost.EditRecipe.Letters;
import org.quillhouse.trials.cost.EditRecipe.Loop;
import org.quillhouse.trials.cost.EditRecipe.Move;
import org.quillhouse.trials.cost.EditRecipe.Sight;
import org.quillhouse.trials.cost.EditRecipe.Writer;

/// A short run of `quillhouse fuzz`, from the recipes that once cost the most. It measures only
/// memory, which does not depend on how busy the machine is.
class CostSearchTest {
  private static final int WEIGHT = 128 << 10;
  private static final Loop LONG_TEXT = Loop.of(1, Move.plain(INSERT_RIGHT, Aim.ROOT, 1 << 15));
  private static final Move DELETE_ALL = Move.plain(DELETE, Aim.FIRST, 1 << 17);

  private static final List<EditRecipe> ONCE_THE_WORST =
      List.of(
          // Deletes used to take room, and one emoji then tripled it.
          EditRecipe.of(LONG_TEXT, Loop.of(1_000, DELETE_ALL), Loop.of(1, typed(1, Letters.EMOJI))),
          // The editor kept a record for each delete of each piece.
          EditRecipe.of(
              LONG_TEXT,
              Loop.of(2_000, Move.plain(DELETE, Aim.EVERY_OTHER, 1)),
              Loop.of(1_000, DELETE_ALL)),
          // It also started a piece wherever the width of the characters changed.
          EditRecipe.of(Loop.of(1, typed(1 << 16, Letters.ALTERNATING)), Loop.of(32, DELETE_ALL)),
          // A node tried each edit that waited for a step to be saved whenever another was applied.
          EditRecipe.of(
              Loop.of(
                  1_000,
                  Move.plain(INSERT_RIGHT, Aim.FIRST, 1),
                  new Move(DELETE, Writer.NEW, Aim.LATEST, 2, Letters.PLAIN, Sight.LAST_WRITER)),
              Loop.of(8_000, Move.plain(EditRecipe.Act.ANNOTATE, Aim.FIRST, 1))),
          EditRecipe.of(
              Loop.of(
                  5_000,
                  new Move(INSERT_RIGHT, Writer.NEW, Aim.ROOT, 1, Letters.PLAIN, Sight.NOTHING))));

  @Test
  void threeNodesAllocateABoundedAmountForEachByteOfEdits() {
    search(JavaTarget.threeNodes(Set.of(CostMetric.ALLOCATED_BYTES)), 20, 10_000);
  }

  @Test
  void soDoesTheJavaLaptop() {
    search(JavaTarget.laptop(Set.of(CostMetric.ALLOCATED_BYTES)), 200, 500);
  }

  @Test
  void theEditorKeepsABoundedAmountForEachByteOfEdits() throws IOException {
    try (var browser = new BrowserTarget(Set.of(CostMetric.KEPT_BYTES))) {
      search(browser, 10, 400);
    }
  }

  private static void search(CostTarget target, int tries, int mostPerPlainByte) {
    var search = new CostSearch(target, WEIGHT, 1);
    ONCE_THE_WORST.forEach(search::tryRecipe);
    for (int done = 0; done < tries; done++) {
      search.tryAnother();
    }

    assertThat(search.worst())
        .filteredOn(worst -> worst.ratio().size() == CostSearch.Size.PLAIN)
        .isNotEmpty()
        .allMatch(worst -> worst.value() <= mostPerPlainByte);
  }

  private static Move typed(int length, Letters letters) {
    return new Move(INSERT_RIGHT, Writer.FIRST, Aim.ROOT, length, letters, Sight.UNSTAMPED);
  }
}
