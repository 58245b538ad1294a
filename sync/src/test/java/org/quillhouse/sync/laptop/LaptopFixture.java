package org.quillhouse.sync.laptop;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.ClusterIdentity;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Receiver;
import org.quillhouse.sync.UserRole;
import org.quillhouse.sync.laptop.store.Storage;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.text.codec.AuthorTable;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Edit;

/// Ana's laptop, with a clock, a disk and six nodes whose every message the test decides. The
/// simulator runs it against real nodes; this fixture is for testing one exact order of events.
final class LaptopFixture implements Clock, Storage, LaptopListener {
  /// The first letter is the rack.
  static final List<Member> MEMBERS =
      Stream.of("a1", "a2", "b1", "b2", "c1", "c2")
          .map(name -> new Member(name, name.substring(0, 1), name))
          .toList();

  private record Task(long atMillis, long order, Runnable work) {}

  private static final class File {
    byte[] bytes = {};
    byte[] synced = {};
  }

  /// One dial, as its node sees it.
  final class Call implements Connection {
    final String node;
    final long atMillis = nowMillis;
    final List<Request> heard = new ArrayList<>();
    final List<Edit> offered = new ArrayList<>();
    final Receiver laptop;
    private AuthorTable table = new AuthorTable();
    int bytes;
    boolean welcomed;
    boolean closed;

    Call(String node, Receiver laptop) {
      this.node = node;
      this.laptop = laptop;
    }

    void say(Reply reply) {
      byte[] message = ReplyCodec.encode(reply);
      bytes += message.length;
      laptop.onMessage(message);
      pass(0);
    }

    void welcome() {
      welcome(ClusterIdentity.NONE);
    }

    void welcome(ClusterIdentity cluster) {
      welcomed = true;
      say(new Reply.Welcome(1, node, "ana", UserRole.REPORTER, MEMBERS, cluster));
    }

    void welcomeAs(String name) {
      say(new Reply.Welcome(1, name, "ana", UserRole.REPORTER, MEMBERS, ClusterIdentity.NONE));
    }

    void goLive() {
      welcome();
      say(new Reply.Pong(1));
      say(new Reply.Homes(1, List.of("a2", "b2", "c2")));
      say(new Reply.Live(1, List.of()));
    }

    void answerPing() {
      say(new Reply.Pong(heard.stream().filter(Request.Ping.class::isInstance).count()));
    }

    void acknowledge() {
      Edit last = offered.getLast();
      say(new Reply.Saved(1, List.of(new Reply.Ack(last.author().nonce(), last.end()))));
    }

    void confirmUpload(int count) {
      say(new Reply.Uploaded(1, offered.getLast().author().nonce(), count, 0));
    }

    @Override
    public void send(byte[] message) {
      bytes += message.length;
      heard.add(RequestCodec.decode(message));
      if (heard.getLast() instanceof Request.Open) {
        table = new AuthorTable();
      } else if (heard.getLast() instanceof Request.Offer(_, boolean standalone, byte[] batch)) {
        offered.addAll(Batch.decode(batch, standalone ? new AuthorTable() : table, 1 << 20));
      }
    }

    @Override
    public long queuedBytes() {
      return 0;
    }

    @Override
    public void close() {
      closed = true;
    }
  }

  final SplittableRandom random;
  final List<Call> calls = new ArrayList<>();
  final List<String> events = new ArrayList<>();
  final List<String> damaged = new ArrayList<>();
  final List<String> filesRead = new ArrayList<>();
  long syncMillis = 1;
  long backgroundMillis;
  boolean hasRoomToMerge = true;
  int renames;

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::atMillis).thenComparingLong(Task::order));
  private Map<String, File> files = new TreeMap<>();
  private Map<String, File> syncedNames = new TreeMap<>();
  private long nowMillis;
  private long scheduled;

  LaptopFixture(long seed) {
    random = new SplittableRandom(seed);
  }

  LaptopMachine start(boolean offline) {
    return start(
        new LaptopSettings(
            "ana", "token", List.of("a1"), false, offline, 500, Protocol.OFFER_WEIGHT));
  }

  LaptopMachine start(LaptopSettings settings) {
    var laptop = new LaptopMachine(settings, this, random, this::dial, this, this);
    laptop.start(() -> {}, failure -> events.add(String.valueOf(failure.getMessage())));
    pass(0);
    return laptop;
  }

  /// Opens a story that needs no node, or lets the first node answer.
  OpenStory open(LaptopMachine laptop, String story) {
    var opened = new ArrayList<OpenStory>();
    laptop.open(story, opened::add, failure -> assertThat(failure).doesNotThrowAnyException());
    pass(0);
    if (opened.isEmpty() && calls.isEmpty()) {
      // Torn bytes are synced to a file of their own first.
      pass(syncMillis);
    }
    if (opened.isEmpty()) {
      calls.getLast().goLive();
    }
    return opened.getFirst();
  }

  /// Lets time pass until the next dial, and has that node answer.
  Call awaitStandby() {
    for (int before = calls.size(); calls.size() == before; ) {
      pass(1);
    }
    Call standby = calls.getLast();
    standby.welcome();
    return standby;
  }

  /// Lets time pass while every node but the first answers at once, so that the laptop could move.
  void passWithHealthyOthers(long millis) {
    for (long passed = 0; passed < millis; passed++) {
      pass(1);
      for (Call call : List.copyOf(calls.subList(1, calls.size()))) {
        if (!call.closed && !call.welcomed) {
          call.welcome();
        } else if (!call.closed) {
          call.answerPing();
        }
      }
    }
  }

  /// The nodes that have carried the laptop's stories, in order.
  List<String> links() {
    return events.stream().filter(it -> it.startsWith("link ")).map(it -> it.substring(5)).toList();
  }

  void pass(long millis) {
    long until = nowMillis + millis;
    while (!tasks.isEmpty() && tasks.element().atMillis() <= until) {
      Task task = tasks.remove();
      nowMillis = Math.max(nowMillis, task.atMillis());
      task.work().run();
    }
    nowMillis = until;
  }

  /// Time goes by while the laptop's process stands still.
  void freeze(long millis) {
    nowMillis += millis;
  }

  /// Changes the first byte of `words` in a file, as a failing disk might.
  void damage(String name, String words) {
    File file = requireNonNull(files.get(name));
    file.bytes[new String(file.bytes, ISO_8859_1).indexOf(words)] ^= 1;
  }

  int storedBytes() {
    return files.values().stream().mapToInt(file -> file.bytes.length).sum();
  }

  /// The names of the files that have `words`.
  List<String> filesWith(String words) {
    return files.entrySet().stream()
        .filter(it -> new String(it.getValue().bytes, ISO_8859_1).contains(words))
        .map(Map.Entry::getKey)
        .toList();
  }

  @Override
  public void onDamaged(String story, String file) {
    damaged.add(story + " " + file);
  }

  /// Each name and each block of 16 bytes that was not synced is kept or lost by chance.
  void cutPower() {
    tasks.clear();
    calls.clear();
    var kept = new TreeMap<>(syncedNames);
    files.forEach((name, file) -> kept.merge(name, file, (a, b) -> random.nextBoolean() ? a : b));
    kept.keySet().removeIf(name -> name.endsWith(".draft"));
    for (File file : kept.values()) {
      byte[] torn = Arrays.copyOf(file.synced, file.bytes.length);
      for (int at = 0; at < torn.length; at += 16) {
        if (random.nextInt(10) > 0) {
          System.arraycopy(file.bytes, at, torn, at, Math.min(16, torn.length - at));
        }
      }
      file.bytes = torn;
      file.synced = torn;
    }
    files = kept;
    syncedNames = new TreeMap<>(kept);
  }

  private Call dial(String url, Receiver receiver) {
    calls.add(new Call(url, receiver));
    return calls.getLast();
  }

  @Override
  public long nowMillis() {
    return nowMillis;
  }

  @Override
  public long epochMillis() {
    return 1_800_000_000_000L + nowMillis;
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    tasks.add(new Task(nowMillis + delayMillis, scheduled++, task));
  }

  @Override
  public <T> void inBackground(Supplier<T> work, Consumer<T> then) {
    schedule(backgroundMillis, () -> then.accept(work.get()));
  }

  @Override
  public <T> Supplier<T> ahead(Supplier<T> part) {
    if (!hasRoomToMerge) {
      throw new OutOfMemoryError();
    }
    return Clock.super.ahead(part);
  }

  @Override
  public void list(Consumer<List<String>> done) {
    List<String> names = List.copyOf(files.keySet());
    schedule(0, () -> done.accept(names));
  }

  @Override
  public void read(String file, Consumer<byte[]> done) {
    filesRead.add(file);
    byte[] bytes = files.getOrDefault(file, new File()).bytes;
    schedule(0, () -> done.accept(bytes));
  }

  @Override
  public void write(String name, int offset, byte[] bytes) {
    File file = files.computeIfAbsent(name, _ -> new File());
    assertThat(offset).isLessThanOrEqualTo(file.bytes.length);
    file.bytes = Arrays.copyOf(file.bytes, Math.max(file.bytes.length, offset + bytes.length));
    System.arraycopy(bytes, 0, file.bytes, offset, bytes.length);
  }

  @Override
  public void sync(String name, Runnable done) {
    assertThat(files).containsKey(name);
    File file = files.getOrDefault(name, new File());
    byte[] bytes = file.bytes;
    var names = new TreeMap<>(files);
    schedule(
        syncMillis,
        () -> {
          file.synced = bytes;
          syncedNames = names;
          done.run();
        });
  }

  @Override
  public void rename(String from, String to) {
    renames++;
    files.put(to, files.remove(from));
  }

  @Override
  public void delete(String file) {
    files.remove(file);
  }

  @Override
  public void onSaved(String story, long edit) {
    events.add("saved " + edit);
  }

  @Override
  public void onRefused(String story, boolean retryable, String reason) {
    events.add("refused: " + reason);
  }

  @Override
  public void onDelayed(String story, String reason) {
    events.add("delayed: " + reason);
  }

  @Override
  public void onLink(@Nullable String node) {
    events.add("link " + node);
  }
}
