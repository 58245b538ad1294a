import java.nio.file.Path;
import java.util.List;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.LaptopOptions;
import org.quillhouse.laptop.LaptopPool;
import org.quillhouse.laptop.Story;

/// Adds a line to a story, waits until that is saved, and prints the story.
///
/// QUILLHOUSE_TOKEN=... mvn -q compile exec:java -Dexec.args="URL STORY LINE"
public class Append {
  public static void main(String[] args) throws InterruptedException {
    var options = LaptopOptions.of(System.getenv("QUILLHOUSE_TOKEN"), List.of(args[0]));
    try (var pool = new LaptopPool()) {
      // The folder keeps the laptop's copies, and any edits that it has yet to get saved.
      Laptop laptop = pool.start(Path.of("laptop"), options).join();
      Story story = laptop.open(args[1]).join();
      // A copy from an earlier run opens at once, and its end may no longer be the story's.
      for (int tries = 0; !story.isLive(); tries++) {
        if (tries == 600) {
          throw new IllegalStateException("no node has let this laptop catch up in 30 s");
        }
        Thread.sleep(50);
      }
      story.insert(story.length(), args[2] + "\n");
      story.saved().join();
      System.out.print(story.text());
    }
  }
}
