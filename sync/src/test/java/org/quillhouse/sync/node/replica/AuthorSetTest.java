package org.quillhouse.sync.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.edit.Author;

class AuthorSetTest {
  @Test
  void setsOfEachKindAgreeWithPlainSetsOfTheSameAuthors() {
    var random = new Random(1);
    List<AuthorProgress> authors =
        IntStream.range(0, 9)
            .mapToObj(i ->
                new AuthorProgress(
                    new Author("ana", i), new StoryUsageByUser.Account(), new Checksum(1)))
            .toList();
    List<AuthorSet> sets = Stream.of(AuthorSet.Kind.values()).map(AuthorSet::new).toList();
    var models = sets.stream().map(_ -> new HashSet<AuthorProgress>()).toList();

    for (int step = 0; step < 5_000; step++) {
      int kind = random.nextInt(sets.size());
      AuthorSet set = sets.get(kind);
      var model = models.get(kind);
      AuthorProgress author = authors.get(random.nextInt(authors.size()));
      int choice = random.nextInt(20);
      if (choice < 11) {
        set.include(author);
        model.add(author);
      } else if (choice < 17) {
        set.exclude(author);
        model.remove(author);
      } else if (choice < 19 && !set.isEmpty()) {
        model.remove(set.removeLast());
      } else {
        set.clear();
        model.clear();
      }
      assertThat(set).containsExactlyInAnyOrderElementsOf(model);
    }
  }
}
