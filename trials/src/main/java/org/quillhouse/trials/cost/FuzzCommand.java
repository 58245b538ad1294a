package org.quillhouse.trials.cost;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// `quillhouse fuzz`: a long [CostSearch] of each target, with every measure.
@Command(
    name = "fuzz",
    description = "Searches valid edits for the most time and memory for each byte sent.")
public final class FuzzCommand implements Callable<Integer> {
  enum Part {
    NODES,
    LAPTOP,
    BROWSER
  }

  @Option(names = "--seconds", description = "For each part. Default: ${DEFAULT-VALUE}.")
  private int seconds = 300;

  @Option(names = "--only", split = ",", description = "Some of ${COMPLETION-CANDIDATES}.")
  private List<Part> parts = List.of(Part.values());

  @Option(names = "--weight", description = "Of one try's edits. Default: ${DEFAULT-VALUE}.")
  private int weight = 512 << 10;

  @Option(names = "--seed", description = "Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Override
  public Integer call() throws IOException {
    ((Logger) LoggerFactory.getLogger("org.quillhouse.sync")).setLevel(Level.OFF);
    Set<CostMetric> all = EnumSet.allOf(CostMetric.class);
    for (Part part : parts) {
      switch (part) {
        case NODES -> search(JavaTarget.threeNodes(all));
        case LAPTOP -> search(JavaTarget.laptop(all));
        case BROWSER -> {
          try (var browser = new BrowserTarget(all)) {
            search(browser);
          }
        }
      }
    }
    return 0;
  }

  private void search(CostTarget target) {
    var search = new CostSearch(target, weight, seed);
    long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
    int tries = 0;
    for (; System.nanoTime() < endNanos; tries++) {
      search.tryAnother();
    }
    System.out.printf("%s, the worst of %,d tries with seed %d:%n", target.name(), tries, seed);
    for (CostSearch.Worst worst : search.worst()) {
      System.out.printf("%,14.0f %s%n", worst.value(), worst.ratio());
      System.out.print(worst.recipe().toString().indent(20));
    }
  }
}
