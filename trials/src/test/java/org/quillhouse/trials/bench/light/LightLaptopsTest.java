package org.quillhouse.trials.bench.light;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quillhouse.laptop.LaptopOptions;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.Network;
import org.quillhouse.sync.Receiver;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.sync.laptop.LaptopMachine;
import org.quillhouse.sync.laptop.LaptopSettings;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.laptop.store.Storage;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.trials.bench.harness.BoundedWaits;
import org.quillhouse.trials.cluster.LocalCluster;

/// That a light laptop asks of a node what a real one does, and notices a wrong answer.
final class LightLaptopsTest {
  private static final Author ANA = new Author("ana", 1);
  private static final String WORDS = "Not guilty";

  private final SharedStory story = new SharedStory("verdict", _ -> (_, _, _, _) -> {});
  private final StepTally reader = new StepTally(story, StoredCopy.NONE.digest());
  private final Replica typist = new Replica();

  @Test
  void aLostKeyIsNoticed() {
    reader.add(story.stepOf(typist.insert(ANA, 0, "n", 0)));
    typist.insert(ANA, 1, "o", 0);
    SharedStory.Step third = story.stepOf(typist.insert(ANA, 2, "t", 0));

    assertThatThrownBy(() -> reader.add(third)).hasMessageContaining("before one that it follows");
  }

  @Test
  void soIsAKeyThatComesBeforeAColleaguesWhichItFollows() {
    typist.insert(ANA, 0, "n", 0);
    SharedStory.Step bens = story.stepOf(typist.insert(new Author("ben", 2), 1, "o", 0));

    assertThatThrownBy(() -> reader.add(bens)).hasMessageContaining("before one that it follows");
  }

  @Test
  void aWrongLetterChangesTheDigestAndARepeatDoesNot() {
    Edit.Insert typed = typist.insert(ANA, 0, "not", 0);
    CopyDigest right = CopyDigest.of(typist.history(), typist.history().version());
    var misled = new StepTally(story, StoredCopy.NONE.digest());

    List.of(typed.slice(0, 2), typed, typed).forEach(edit -> reader.add(story.stepOf(edit)));
    misled.add(story.stepOf(new Replica().insert(ANA, 0, "now", 0)));

    assertThat(reader.digest()).isEqualTo(right);
    assertThat(misled.digest().version()).isEqualTo(right.version());
    assertThat(misled.digest()).isNotEqualTo(right);
  }

  @Test
  void itSendsTheMessagesOfARealLaptopAtTheSameSizes() throws InterruptedException {
    try (var cluster = LocalCluster.brief(3).start();
        var pool = new LightPool(1, false)) {
      // Waits until the node can save, so that neither laptop is refused.
      BoundedWaits.until(
          () ->
              Stream.of("real", "lite")
                  .allMatch(id -> cluster.text(cluster.nodes().getFirst(), id).status() == 404),
          60,
          "the nodes do not answer");
      var options =
          LaptopOptions.of(cluster.token("ana", "reporter"), cluster.urls().subList(0, 1))
              .onlyThose();
      var real = new Typing(pool);
      var light = new Typing(pool);

      real.onRealLaptop(options);
      light.onLightLaptop(options);

      assertThat(light.sent).hasSizeGreaterThan(WORDS.length()).isEqualTo(real.sent);
    }
  }

  /// Types each key once the one before is saved, and notes each request about the story.
  private static final class Typing implements LaptopListener, Network {
    final List<String> sent = new CopyOnWriteArrayList<>();
    private final Semaphore saved = new Semaphore(0);
    private final LightLoop loop;
    private final Network network;

    Typing(LightPool pool) {
      loop = pool.nextLoop();
      network = pool.networkOf(loop);
    }

    void onRealLaptop(LaptopOptions options) throws InterruptedException {
      var settings = new LaptopSettings("ana", options.token(), options.servers(), true, false);
      var opened = new CompletableFuture<OpenStory>();
      loop.execute(() -> {
        var laptop =
            new LaptopMachine(
                settings, loop.clock, new SplittableRandom(1), this, new EmptyFolder(loop), this);
        laptop.start(
            () -> laptop.open("real", opened::complete, opened::completeExceptionally),
            opened::completeExceptionally);
      });
      OpenStory open = opened.join();
      type(letter -> open.insert(open.replica().length(), Character.toString(letter)));
    }

    void onLightLaptop(LaptopOptions options) throws InterruptedException {
      LightStory open =
          CompletableFuture.supplyAsync(
                  () ->
                      new LightLaptop("ana", options, loop, this, new SplittableRandom(1), this)
                          .open("lite", StoredCopy.NONE, _ -> (_, _, _, _) -> {}),
                  loop)
              .join()
              .join();
      type(letter -> open.press((char) letter, false));
    }

    private void type(IntConsumer press) throws InterruptedException {
      for (int letter : WORDS.chars().toArray()) {
        loop.execute(() -> press.accept(letter));
        assertThat(saved.tryAcquire(1, TimeUnit.MINUTES)).isTrue();
      }
    }

    @Override
    public void onSaved(String id, long edit) {
      saved.release();
    }

    @Override
    public Connection dial(String url, Receiver receiver) {
      Connection connection = network.dial(url, receiver);
      return new Connection() {
        @Override
        public void send(byte[] message) {
          if (RequestCodec.decode(message) instanceof Request.OnSubscription request) {
            sent.add(request.getClass().getSimpleName() + " of " + message.length);
          }
          connection.send(message);
        }

        @Override
        public long queuedBytes() {
          return connection.queuedBytes();
        }

        @Override
        public void close() {
          connection.close();
        }
      };
    }
  }

  private record EmptyFolder(Executor loop) implements Storage {
    @Override
    public void list(Consumer<List<String>> done) {
      loop.execute(() -> done.accept(List.of()));
    }

    @Override
    public void read(String file, Consumer<byte[]> done) {
      loop.execute(() -> done.accept(new byte[0]));
    }

    @Override
    public void write(String file, int offset, byte[] bytes) {}

    @Override
    public void sync(String file, Runnable done) {
      loop.execute(done);
    }

    @Override
    public void rename(String from, String to) {}

    @Override
    public void delete(String file) {}
  }
}
