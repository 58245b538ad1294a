package org.quillhouse.trials;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quillhouse.trials.cluster.Launcher;

final class DocumentLinksTest {
  private static final Pattern LINK_TO_A_FILE = Pattern.compile("]\\(([^):#\\s]+)[#)]");

  @Test
  void everyLinkToAFileLeadsToOne() throws IOException {
    var pages = new ArrayList<Path>();
    for (String top : List.of("README.md", "ARCHITECTURE.md", "CHANGELOG.md", "docs", "journal")) {
      try (Stream<Path> files = Files.walk(Launcher.root().resolve(top))) {
        files.filter(file -> file.toString().endsWith(".md")).forEach(pages::add);
      }
    }

    var broken = new ArrayList<String>();
    for (Path page : pages) {
      LINK_TO_A_FILE
          .matcher(Files.readString(page))
          .results()
          .filter(link -> !Files.exists(page.resolveSibling(link.group(1))))
          .forEach(link -> broken.add(page.getFileName() + " links to " + link.group(1)));
    }

    assertThat(broken).isEmpty();
  }
}
