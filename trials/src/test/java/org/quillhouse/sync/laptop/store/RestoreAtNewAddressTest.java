package org.quillhouse.sync.laptop.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.quillhouse.trials.KnownBug;

/// Which stories a Java laptop checks for lost words, unasked, when it meets a restored cluster.
class RestoreAtNewAddressTest {
  private static final String CHECKED = "the stories that are checked at the new address";

  private final Set<String> files = new TreeSet<>(List.of(FolderIndex.fileOf("verdict")));

  @Test
  @KnownBug(CHECKED)
  void aStoryThatNobodyOpensIsCheckedForLostWords() {
    assertThat(start("the desk", "https://old.example")).isEmpty();
    assertThat(start("the restored desk", "https://old.example")).containsExactly("verdict");

    assertThat(start("the desk restored again", "https://new.example"))
        .as(CHECKED)
        .containsExactly("verdict");
  }

  private List<String> start(String issuer, String server) {
    var index = new FolderIndex(new NamesOnly(files), "robot");
    assertThat(index.load(List.copyOf(files))).isEmpty();
    List<String> toCheck = index.meetCluster(issuer, List.of(server), List.copyOf(files));
    index.forgetEarlierClusters();
    return toCheck;
  }

  private record NamesOnly(Set<String> files) implements Storage {
    @Override
    public void write(String file, int offset, byte[] bytes) {
      files.add(file);
    }

    @Override
    public void delete(String file) {
      files.remove(file);
    }

    @Override
    public void list(Consumer<List<String>> done) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void read(String file, Consumer<byte[]> done) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void sync(String file, Runnable done) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void rename(String from, String to) {
      throw new UnsupportedOperationException();
    }
  }
}
