package org.quillhouse.trials.cost;

import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/// Measures the editor's replica, its review and its History, which `web/bench/cost.ts` runs in
/// Node.js. That engine does not count what is allocated.
final class BrowserTarget implements CostTarget, AutoCloseable {
  private final Set<Measure> measures;
  private final Process process;
  private final BufferedWriter requests;
  private final BufferedReader replies;

  BrowserTarget(Set<Measure> measures) throws IOException {
    this.measures = measures;
    Path run = Path.of(System.getProperty("quillhouse.root"), "web", "run");
    process =
        new ProcessBuilder(run.toString(), "cost")
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    requests = process.outputWriter();
    replies = process.inputReader();
  }

  @Override
  public String name() {
    return "browser";
  }

  @Override
  public Map<Measure, Long> measure(List<Offer> offers) {
    List<String> batches =
        offers.stream().map(offer -> Base64.getEncoder().encodeToString(offer.bytes())).toList();
    try {
      requests.write(String.join(" ", batches) + "\n");
      requests.flush();
      String reply = replies.readLine();
      if (reply == null) {
        throw new IllegalStateException("the editor's replica has crashed");
      }
      int space = reply.indexOf(' ');
      var cost = new EnumMap<Measure, Long>(Measure.class);
      cost.put(Measure.CPU_NANOS, Long.valueOf(reply.substring(0, space)));
      cost.put(Measure.KEPT_BYTES, Long.valueOf(reply.substring(space + 1)));
      cost.keySet().retainAll(measures);
      return cost;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    process.destroy();
  }
}
