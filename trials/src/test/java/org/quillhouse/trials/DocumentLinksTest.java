package org.quillhouse.trials;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quillhouse.trials.cluster.Launcher;

final class DocumentLinksTest {
  private static final Pattern LINK_TO_A_FILE = Pattern.compile("]\\(([^):#\\s]+)[#)]");
  private static final Pattern LINK_TO_A_HEADING = Pattern.compile("]\\(([^):#\\s]*)#([^)]+)\\)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)$");

  @Test
  void everyLinkToAFileLeadsToOne() throws IOException {
    var broken = new ArrayList<String>();
    for (Path page : pagesIn("README.md", "ARCHITECTURE.md", "CHANGELOG.md", "docs", "journal")) {
      LINK_TO_A_FILE
          .matcher(Files.readString(page))
          .results()
          .filter(link -> !Files.exists(page.resolveSibling(link.group(1))))
          .forEach(link -> broken.add(page.getFileName() + " links to " + link.group(1)));
    }

    assertThat(broken).isEmpty();
  }

  @Test
  void everyLinkOfTheManualToAHeadingLeadsToOne() throws IOException {
    var broken = new ArrayList<String>();
    for (Path page : pagesIn("README.md", "ARCHITECTURE.md", "CHANGELOG.md", "docs")) {
      for (MatchResult link :
          LINK_TO_A_HEADING.matcher(Files.readString(page)).results().toList()) {
        Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
        if (!anchorsOf(target).contains(link.group(2))) {
          broken.add(page.getFileName() + " links to " + link.group(1) + "#" + link.group(2));
        }
      }
    }

    assertThat(broken).isEmpty();
  }

  private static List<String> anchorsOf(Path page) throws IOException {
    return HEADING
        .matcher(Files.readString(page))
        .results()
        .map(heading -> heading.group(1).toLowerCase(Locale.ROOT))
        .map(words -> words.replaceAll("[^\\w -]", "").replace(' ', '-'))
        .toList();
  }

  private static List<Path> pagesIn(String... tops) throws IOException {
    var pages = new ArrayList<Path>();
    for (String top : tops) {
      try (Stream<Path> files = Files.walk(Launcher.root().resolve(top))) {
        files.filter(file -> file.toString().endsWith(".md")).forEach(pages::add);
      }
    }
    return pages;
  }
}
