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
  private final Set<CostMetric> metrics;
  private final Process process;
  private final BufferedWriter requests;
  private final BufferedReader replies;

  BrowserTarget(Set<CostMetric> metrics) throws IOException {
    this.metrics = metrics;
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
  public Map<CostMetric, Long> measure(List<EncodedEdits> offers) {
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
      var cost = new EnumMap<CostMetric, Long>(CostMetric.class);
      cost.put(CostMetric.CPU_NANOS, Long.valueOf(reply.substring(0, space)));
      cost.put(CostMetric.KEPT_BYTES, Long.valueOf(reply.substring(space + 1)));
      cost.keySet().retainAll(metrics);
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
