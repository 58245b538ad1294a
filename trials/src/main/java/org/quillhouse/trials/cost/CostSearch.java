package org.quillhouse.trials.cost;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Edit;

/// Looks for the [EditRecipe]s that cost one target the most. It keeps the worst so far for each
/// [Ratio], and mostly tries small changes to those.
final class CostSearch {
  /// Enough for deflate to do its best, and little enough that a node holds back all of one that
  /// comes early. Otherwise it would be sent again, and those bytes would go uncounted.
  private static final int OFFER_WEIGHT = 128 << 10;

  /// What a cost is divided by.
  enum Size {
    /// The bytes on the network. Deflate can make them a thousandth of [#PLAIN].
    SENT("byte sent", 1_000),

    /// The edits in the row form. A ratio to this shows work that grows faster than its input.
    PLAIN("plain byte", 20_000);

    final String unit;

    /// Smaller inputs count as this size, or the noise in a tiny case would win.
    final int leastBytes;

    Size(String unit, int leastBytes) {
      this.unit = unit;
      this.leastBytes = leastBytes;
    }
  }

  record Ratio(CostMetric measure, Size size) {
    @Override
    public String toString() {
      return measure.unit + " for each " + size.unit;
    }
  }

  record Worst(Ratio ratio, double value, EditRecipe recipe) {}

  private final CostTarget target;
  private final int maxWeight;
  private final SplittableRandom random;
  private final Map<Ratio, Worst> worst =
      new TreeMap<>(Comparator.comparing(Ratio::measure).thenComparing(Ratio::size));

  /// What a story of one character costs.
  private final Map<CostMetric, Long> overhead = new EnumMap<>(CostMetric.class);

  /// @param maxWeight of one recipe's edits
  CostSearch(CostTarget target, int maxWeight, long seed) {
    this.target = target;
    this.maxWeight = maxWeight;
    random = new SplittableRandom(seed);
    List<EncodedEdits> least =
        List.of(EncodedEdits.of(EditGenerator.run(EditRecipe.of(), maxWeight)));
    for (int run = 0; run < 3; run++) {
      target.measure(least).forEach((metric, cost) -> overhead.merge(metric, cost, Math::min));
    }
  }

  Collection<Worst> worst() {
    return worst.values();
  }

  void tryAnother() {
    if (worst.isEmpty() || random.nextInt(4) == 0) {
      tryRecipe(EditRecipe.random(random));
      return;
    }
    EditRecipe recipe = pick();
    do {
      recipe = recipe.mutated(pick(), random);
    } while (random.nextBoolean());
    tryRecipe(recipe);
  }

  /// A recipe that seems the worst so far is run again and gets the lower figure, since compiling
  /// and collecting only ever add to one.
  void tryRecipe(EditRecipe recipe) {
    List<Edit> edits = EditGenerator.run(recipe, maxWeight);
    List<EncodedEdits> offers = EncodedEdits.cut(edits, OFFER_WEIGHT);
    long sentBytes = offers.stream().mapToLong(offer -> offer.bytes().length).sum();
    long plainBytes = Batch.encode(edits).length;
    try {
      var cost = new EnumMap<>(target.measure(offers));
      if (!records(recipe, cost, sentBytes, plainBytes).isEmpty()) {
        target.measure(offers).forEach((metric, again) -> cost.merge(metric, again, Math::min));
        records(recipe, cost, sentBytes, plainBytes).forEach(it -> worst.put(it.ratio(), it));
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      throw new IllegalStateException(target.name() + " failed on this recipe:\n" + recipe, e);
    }
  }

  private List<Worst> records(
      EditRecipe recipe, Map<CostMetric, Long> costs, long sentBytes, long plainBytes) {
    var records = new ArrayList<Worst>();
    costs.forEach((metric, cost) -> {
      for (Size size : Size.values()) {
        var ratio = new Ratio(metric, size);
        double bytes = Math.max(size.leastBytes, size == Size.SENT ? sentBytes : plainBytes);
        double value = (cost - overhead.getOrDefault(metric, 0L)) / bytes;
        Worst before = worst.get(ratio);
        if (before == null || value > before.value()) {
          records.add(new Worst(ratio, value, recipe));
        }
      }
    });
    return records;
  }

  private EditRecipe pick() {
    return List.copyOf(worst.values()).get(random.nextInt(worst.size())).recipe();
  }
}
