package org.quillhouse.trials.results;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import org.quillhouse.trials.cluster.Folders;
import org.quillhouse.trials.cluster.Launcher;
import picocli.CommandLine.Command;

/// `quillhouse bench page`.
@Command(name = "page", description = "Writes docs/performance.md from trials/results.")
public final class PageCommand implements Callable<Integer> {
  @Override
  public Integer call() throws IOException {
    Path docs = Launcher.root().resolve("docs");
    Map<String, String> files = PerformancePage.generate(Launcher.root().resolve("trials/results"));
    Folders.delete(docs.resolve("plots"));
    Files.createDirectories(docs.resolve("plots"));
    for (Map.Entry<String, String> file : files.entrySet()) {
      Files.writeString(docs.resolve(file.getKey()), file.getValue());
    }
    return 0;
  }
}
