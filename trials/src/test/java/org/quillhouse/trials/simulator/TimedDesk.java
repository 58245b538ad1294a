package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;

/// People who type in stories of an [UncheckedCluster], with every key timed to the millisecond.
final class TimedDesk {
  private static final int KEY_EVERY_MILLIS = 300;
  private static final int TYPISTS_A_STORY = 50;

  /// The longest that any key waited to be saved, and to be on every screen.
  record Worst(int savedMillis, int seenMillis) {}

  private record Seat(String user, OpenStory story, List<OpenStory> screens) {}

  private record Key(Seat seat, Author author, int steps, int atMillis) {}

  final List<Laptop> laptops = new ArrayList<>();

  private final UncheckedCluster cluster;
  private final List<Seat> typists = new ArrayList<>();

  TimedDesk(UncheckedCluster cluster) {
    this.cluster = cluster;
  }

  /// Half of them type, up to fifty. Each first dials one of `servers`.
  void seat(String story, int people, List<Server> servers) {
    var screens = new ArrayList<OpenStory>();
    for (int person = 0; person < people; person++) {
      String user = "user" + laptops.size();
      laptops.add(cluster.laptop(user, cluster.random.pick(servers), false));
      screens.add(laptops.getLast().open(story));
      if (person < Math.min(people / 2, TYPISTS_A_STORY)) {
        typists.add(new Seat(user, screens.getLast(), screens));
      }
    }
  }

  int moves() {
    return laptops.stream().mapToInt(laptop -> laptop.links.size() - 1).sum();
  }

  /// Types for `millis`, and then waits for the last keys.
  Worst type(int millis) {
    var unsaved = new ArrayList<Key>();
    var unseen = new ArrayList<Key>();
    int worstSaved = 0;
    int worstSeen = 0;
    for (int now = 0; now < millis || !unsaved.isEmpty() || !unseen.isEmpty(); now++) {
      assertThat(now).as("the wait for the last key").isLessThan(millis + 10_000);
      for (Seat seat : typists) {
        if (now < millis && cluster.random.oneIn(KEY_EVERY_MILLIS)) {
          unsaved.add(press(seat, now));
          unseen.add(unsaved.getLast());
        }
      }
      cluster.pass(1);
      worstSaved = Math.max(worstSaved, longestWait(unsaved, now + 1));
      worstSeen = Math.max(worstSeen, longestWait(unseen, now + 1));
      unsaved.removeIf(TimedDesk::isSaved);
      unseen.removeIf(TimedDesk::isSeen);
    }
    for (Seat seat : typists) {
      String text = seat.story().replica().text();
      assertThat(seat.screens()).allMatch(screen -> screen.replica().text().equals(text));
    }
    return new Worst(worstSaved, worstSeen);
  }

  private static Key press(Seat seat, int nowMillis) {
    seat.story().insert(seat.story().replica().length(), "x");
    var history = seat.story().replica().history();
    Author author = history.authorsOf(seat.user()).iterator().next();
    return new Key(seat, author, history.count(author), nowMillis);
  }

  private static int longestWait(List<Key> keys, int nowMillis) {
    return keys.isEmpty() ? 0 : nowMillis - keys.getFirst().atMillis();
  }

  private static boolean isSaved(Key key) {
    OpenStory story = key.seat().story();
    return story.replica().history().count(key.author()) - story.unsaved() >= key.steps();
  }

  private static boolean isSeen(Key key) {
    return key.seat().screens().stream()
        .allMatch(screen -> screen.replica().history().count(key.author()) >= key.steps());
  }
}
