package org.quillhouse.text;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.quillhouse.text.TableSteps.Block;
import org.quillhouse.text.TableSteps.Layout;
import org.quillhouse.text.TableSteps.Line;
import org.quillhouse.text.TableSteps.Touch;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.history.AuthorLog;

/// Blocks of rows that may have been one on somebody's screen, with any that have since come
/// between them. Two blocks are apart only if all the tabs of one were typed in sight of two of the
/// line breaks between them. Two tables are equal only if they are the same object.
final class Table {
  final List<Block> blocks;
  final List<Line> rows;

  private Table(List<Block> blocks) {
    this.blocks = blocks;
    rows = blocks.stream().flatMap(it -> it.rows().stream()).toList();
  }

  /// Once `sight` has run out of work, the blocks that are left count as one table.
  static List<Table> in(Layout layout, Sight sight) {
    List<Block> blocks = layout.blocks();
    if (blocks.size() < 2) {
      return blocks.stream().map(it -> new Table(List.of(it))).toList();
    }
    var breaks = new Breaks(layout.breaks(), sight);
    int[] lastLines = new int[blocks.size()];
    List<Integer> starts = new ArrayList<>();
    // The earlier blocks that reach this far down, the nearest last.
    List<Integer> reaching = new ArrayList<>();
    for (int index = 0; index < blocks.size(); index++) {
      List<Line> rows = blocks.get(index).rows();
      List<Touch> makers = earliestTabs(rows, sight);
      int top = rows.getFirst().number;
      while (!reaching.isEmpty() && lastLines[reaching.getLast()] < top) {
        reaching.removeLast();
      }
      starts.add(index);
      int firstLine = reaching.isEmpty() ? top : breaks.secondSeen(makers, top - 1, -1) + 1;
      for (int above : reaching.reversed()) {
        if (blocks.get(above).rows().getLast().number < firstLine) {
          break;
        }
        while (lastLines[above] >= top && starts.getLast() > above) {
          starts.removeLast();
        }
      }
      lastLines[index] = breaks.secondSeen(makers, rows.getLast().number, 1);
      reaching.add(index);
    }
    starts.add(blocks.size());
    List<Table> tables = new ArrayList<>();
    for (int index = 1; index < starts.size(); index++) {
      tables.add(new Table(blocks.subList(starts.get(index - 1), starts.get(index))));
    }
    return tables;
  }

  Stream<Line> lines() {
    return blocks.stream().flatMap(Block::lines).distinct();
  }

  /// The steps in its rows, and on the line break before each.
  Stream<Touch> steps() {
    return rows.stream().flatMap(Line::steps);
  }

  boolean touches(int from, int to) {
    return blocks.stream().anyMatch(it -> it.touches(from, to));
  }

  /// Steps that typed tabs. All the others that did so had seen one of these.
  private static List<Touch> earliestTabs(List<Line> rows, Sight sight) {
    List<Touch> tabs =
        rows.stream()
            .flatMap(row -> row.inside.stream())
            .filter(it -> it.isOnTab() && it.isInsert())
            .sorted(
                Comparator.<Touch>comparingInt(it -> sight.lamport(it.log(), it.last()))
                    .thenComparingInt(Touch::last))
            .toList();
    List<Touch> earliest = new ArrayList<>(tabs.subList(0, 1));
    for (int index = 1; index < tabs.size(); index++) {
      Touch before = tabs.get(index - 1);
      if (!sight.hadSeen(tabs.get(index), before.log(), before.last())) {
        earliest.add(tabs.get(index));
      }
    }
    return earliest;
  }

  private static final class Breaks {
    private final List<IdRange> all;
    private final Sight sight;
    private final AuthorLog[] logs;
    private final int[] lamports;

    Breaks(List<IdRange> all, Sight sight) {
      this.all = all;
      this.sight = sight;
      logs = all.stream().map(it -> sight.logOf(it.author())).toArray(AuthorLog[]::new);
      lamports = new int[logs.length];
      for (int index = 0; index < logs.length; index++) {
        lamports[index] = sight.lamport(logs[index], all.get(index).from());
      }
    }

    /// The index of the second break that all the makers had seen, or one beyond the last.
    int secondSeen(List<Touch> makers, int first, int direction) {
      int time = sight.lamport(makers.getFirst().log(), makers.getFirst().last());
      int index = first;
      for (int seen = 0; index >= 0 && index < logs.length; index += direction) {
        if (sight.isSpent()) {
          return direction < 0 ? -1 : logs.length;
        }
        if (lamports[index] <= time && isSeen(makers, index) && ++seen == 2) {
          break;
        }
      }
      sight.spend(Math.abs(index - first) / Sight.COMPARISONS_A_STEP);
      return index;
    }

    private boolean isSeen(List<Touch> makers, int index) {
      return makers.stream().allMatch(it -> sight.hadSeen(it, logs[index], all.get(index).from()));
    }
  }
}
