package org.quillhouse.sync.laptop.connection;

import static org.quillhouse.sync.laptop.connection.NodeConnection.NEVER;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.ClusterIdentity;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Receiver;
import org.quillhouse.sync.UserRole;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.Version;

/// Plays a script of `failover-cases.txt` to a [Failover] with one story, and writes down what it
/// does. That file explains the commands. The browser's `failover-scene.ts` is its twin.
final class FailoverScene implements Clock, Failover.Owner, RandomGenerator {
  private static final List<Member> MEMBERS =
      Stream.of("a1", "a2", "b1", "b2", "c1", "c2")
          .map(name -> new Member(name, name.substring(0, 1), name))
          .toList();
  private static final List<Edit> KEYS =
      List.of(new Replica().insert(new Author("ana", 1), 0, "x", 0));
  private static final int ANSWER_MILLIS = 2;
  private static final int PASTE_BYTES = 4_000;
  private static final long MODULUS = Integer.MAX_VALUE;

  private record Task(long atMillis, long order, Runnable work) {}

  final List<String> lines = new ArrayList<>();

  private final PriorityQueue<Task> timers = newQueue();
  private final PriorityQueue<Task> answers = newQueue();
  private final Map<String, String> conditions = new HashMap<>();
  private final List<Call> calls = new ArrayList<>();
  private final boolean isBehindBalancer;
  private final Failover failover;
  private FailoverState shownState = FailoverState.STOPPED;
  private @Nullable Story story;
  private long nowMillis;
  private long scheduled;
  private long drawn;
  private int balanced;
  private boolean hasKeys;
  private boolean hasPaste;

  FailoverScene(String script) {
    List<String> commands = List.of(script.split("; "));
    List<String> start = List.of(commands.getFirst().split(" "));
    isBehindBalancer = start.get(1).equals("balancer");
    drawn = Long.parseLong(start.get(2)) * 7_654_321 % MODULUS;
    var chooser = new NodeChooser(List.of(start.get(1)), false, this);
    failover = new Failover("ana", "token", chooser, this, this, Call::new, this);
    failover.connect();
    showState();
    commands.stream().skip(1).forEach(this::play);
  }

  /// Whether the story is live, and has nothing unsaved.
  boolean isSettled() {
    return story != null && story.isLive && !hasKeys && !hasPaste;
  }

  private void play(String command) {
    List<String> words = List.of(command.split(" "));
    String argument = words.getLast();
    if (!command.startsWith("pass")) {
      note("> " + command);
    }
    switch (words.getFirst()) {
      case "pass" -> pass(Long.parseLong(argument));
      case "freeze" -> nowMillis += Long.parseLong(argument);
      case "type", "paste" -> {
        hasKeys = true;
        hasPaste |= command.equals("paste");
        if (story != null) {
          story.offer();
        }
      }
      case "up", "stuck", "silent", "dead" -> {
        MEMBERS.stream()
            .filter(it -> argument.equals("all") || it.name().startsWith(argument))
            .forEach(it -> conditions.put(it.name(), words.getFirst()));
        calls.stream().filter(call -> call.is("dead")).forEach(Call::end);
      }
      case "reset" -> calls.forEach(Call::end);
      case "part" ->
          calls.stream().filter(it -> it.isReading).forEach(it -> it.laptop.onPartOfMessage());
      case "suspect" -> calls.stream().filter(it -> it.watch > 0).forEach(Call::suspect);
      case "busy" -> tellStory(new Reply.Busy(Integer.parseInt(argument)));
      case "nearer" -> tellStory(new Reply.Nearer(story == null ? 0 : story.number, argument));
      case "restart" -> {
        failover.disconnect();
        failover.connect();
      }
      default -> throw new IllegalArgumentException(command);
    }
    showState();
  }

  private void tellStory(Reply reply) {
    calls.stream().filter(call -> call.isReading).forEach(call -> call.say(reply));
  }

  /// Answers come before the timers of the same millisecond, but after those that are overdue.
  private void pass(long millis) {
    long until = nowMillis + millis;
    while (Math.min(firstAt(timers), firstAt(answers)) <= until) {
      Task task =
          (firstAt(timers) < Math.max(nowMillis, firstAt(answers)) ? timers : answers).remove();
      nowMillis = Math.max(nowMillis, task.atMillis());
      task.work().run();
      showState();
    }
    nowMillis = until;
  }

  private void showState() {
    if (failover.state() != shownState) {
      shownState = failover.state();
      note(shownState.name());
    }
  }

  private void note(String event) {
    lines.add(nowMillis + " " + event);
  }

  private static long firstAt(PriorityQueue<Task> tasks) {
    return tasks.isEmpty() ? NEVER : tasks.element().atMillis();
  }

  private static PriorityQueue<Task> newQueue() {
    return new PriorityQueue<>(
        Comparator.comparingLong(Task::atMillis).thenComparingLong(Task::order));
  }

  @Override
  public long nowMillis() {
    return nowMillis;
  }

  @Override
  public long epochMillis() {
    return nowMillis;
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    timers.add(new Task(nowMillis + delayMillis, scheduled++, task));
  }

  @Override
  public double nextDouble() {
    drawn = drawn * 48_271 % MODULUS;
    return drawn / (double) MODULUS;
  }

  @Override
  public long nextLong() {
    throw new AssertionError("the browser draws only fractions");
  }

  @Override
  public void onConnection(@Nullable NodeConnection connection) {
    if (story != null) {
      story.connection.remove(story.number);
      story.connection.send(new Request.Close(story.number));
    }
    story = connection == null ? null : new Story(connection);
  }

  @Override
  public void onCluster(ClusterIdentity cluster) {}

  @Override
  public void onMembers(List<Member> members) {}

  @Override
  public void onRejected(String reason) {}

  @Override
  public void onDeferred(String reason) {}

  /// One dial, as its node sees it. Once it has lost a message, it stays silent for good.
  private final class Call implements Connection {
    private final String node;
    private final Receiver laptop;
    private boolean isClosed;
    private boolean isStranded;
    private boolean isReading;
    private int watch;
    private String watched = "";
    private boolean hasHedge;
    private long insistedAtMillis = Long.MIN_VALUE;

    Call(String url, Receiver laptop) {
      node = url.equals("balancer") ? MEMBERS.get(balanced++ % MEMBERS.size()).name() : url;
      this.laptop = laptop;
      calls.add(this);
      note("dial " + url + (url.equals(node) ? "" : ", which picks " + node));
      if (is("dead")) {
        end();
      }
      beat();
    }

    @Override
    public void send(byte[] message) {
      Request request = RequestCodec.decode(message);
      if (!(request instanceof Request.Hello)) {
        note(request.getClass().getSimpleName().toLowerCase(Locale.ROOT) + " to " + node);
      }
      switch (request) {
        case Request.Hello _ ->
            say(
                new Reply.Welcome(
                    1, node, "ana", UserRole.REPORTER, MEMBERS, ClusterIdentity.NONE));
        case Request.Ping(long id) -> say(new Reply.Pong(id));
        case Request.Open open -> {
          isReading = true;
          if (!isBehindBalancer) {
            say(new Reply.Homes(open.subscriptionId(), List.of("a2", "b2", "c2")));
          }
          serve(new Reply.Live(open.subscriptionId(), List.of()));
        }
        case Request.Watch(int id, _, String own) -> {
          watch = id;
          watched = own;
        }
        case Request.Close(int id) -> {
          isReading &= id == watch;
          watch = id == watch ? 0 : watch;
        }
        case Request.Offer(int id, _, _) when id != watch -> serve(new Reply.Saved(id, List.of()));
        default -> {
          hasHedge |= request instanceof Request.Offer;
          insistedAtMillis = request instanceof Request.More ? nowMillis : insistedAtMillis;
          standIn();
        }
      }
    }

    private void standIn() {
      boolean suspects = List.of("silent", "dead").contains(conditions.getOrDefault(watched, "up"));
      if (suspects && hasHedge) {
        suspect();
      }
      if (hasHedge && (suspects || nowMillis < insistedAtMillis + Protocol.STAND_IN_MILLIS)) {
        hasHedge = false;
        serve(new Reply.Saved(watch, List.of()));
      }
    }

    private void suspect() {
      say(new Reply.Suspected(watch));
    }

    private void beat() {
      after(
          Protocol.HEARTBEAT_MILLIS,
          () -> {
            if (isReading) {
              say(new Reply.Pong(0));
            }
            beat();
          });
    }

    private void serve(Reply reply) {
      if (!is("stuck")) {
        say(reply);
      }
    }

    private void say(Reply reply) {
      isStranded |= is("silent") || is("dead");
      if (!isStranded) {
        after(ANSWER_MILLIS, () -> laptop.onMessage(ReplyCodec.encode(reply)));
      }
    }

    private void end() {
      after(
          ANSWER_MILLIS,
          () -> {
            isClosed = true;
            note(node + " hangs up");
            laptop.onClosed();
          });
    }

    private void after(long millis, Runnable work) {
      Runnable ifOpen =
          () -> {
            if (!isClosed) {
              work.run();
            }
          };
      answers.add(new Task(nowMillis + millis, scheduled++, ifOpen));
    }

    private boolean is(String condition) {
      return conditions.getOrDefault(node, "up").equals(condition);
    }

    @Override
    public long queuedBytes() {
      return 0;
    }

    @Override
    public void close() {
      if (!isClosed) {
        isClosed = true;
        note("hang up on " + node);
      }
    }
  }

  /// A subscription with one offer at a time, whose answer saves all that has been typed.
  private final class Story implements NodeConnection.Stream {
    private final NodeConnection connection;
    private final int number;
    private final long openedAtMillis = nowMillis;
    private long offeredAtMillis = NEVER;
    private boolean isLive;

    Story(NodeConnection connection) {
      this.connection = connection;
      number = connection.add(this);
      connection.askToCatchUp(new Request.Open(number, story(), Version.EMPTY));
      offer();
    }

    private void offer() {
      connection.failover().onKeys();
      connection.onUploaded(hasPaste);
      if (hasKeys && offeredAtMillis == NEVER) {
        offeredAtMillis = nowMillis;
        connection.send(new Request.Offer(number, true, new byte[] {0}));
        connection.failover().reviewAfterTimeout(nowMillis);
      }
    }

    @Override
    public void onReply(Reply.OnSubscription reply) {
      switch (reply) {
        case Reply.Homes(_, var names) -> connection.onHomes(names);
        case Reply.Nearer(_, String node) -> connection.onNearer(node);
        case Reply.Live _ -> {
          isLive = true;
          connection.failover().reviewNow();
        }
        default -> {
          note("saved by " + connection.node());
          connection.sample(nowMillis - offeredAtMillis);
          offeredAtMillis = NEVER;
          hasKeys = false;
          hasPaste = false;
          connection.onUploaded(false);
          connection.failover().onProgress();
        }
      }
    }

    @Override
    public void onSavedByStandby(List<Reply.Ack> acks) {
      note("saved by the standby");
      hasKeys = hasPaste;
    }

    @Override
    public int number() {
      return number;
    }

    @Override
    public String story() {
      return "budget";
    }

    @Override
    public boolean isLive() {
      return isLive;
    }

    @Override
    public boolean isCatchingUp() {
      return !isLive;
    }

    @Override
    public long waitingSinceMillis() {
      return isLive ? offeredAtMillis : openedAtMillis;
    }

    @Override
    public int unacknowledgedBytes() {
      return hasPaste ? PASTE_BYTES : 0;
    }

    @Override
    public boolean isTurnedAway() {
      return false;
    }

    @Override
    public boolean awaitsLargeEdit() {
      return isLive && hasPaste;
    }

    @Override
    public boolean needsOwnNode() {
      return !isLive || hasPaste;
    }

    @Override
    public List<Edit> unacknowledgedKeys() {
      return hasKeys && !needsOwnNode() ? KEYS : List.of();
    }

    @Override
    public boolean applyFromStandby(byte[] batch, List<Long> tags) {
      return true;
    }
  }
}
