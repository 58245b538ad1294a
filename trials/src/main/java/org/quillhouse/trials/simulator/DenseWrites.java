package org.quillhouse.trials.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.PutField;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.access.AccessPolicy;
import org.quillhouse.sync.node.env.LossStamp;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.env.PutPrecondition;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.edit.Side;
import org.quillhouse.text.history.History;
import org.quillhouse.trials.simulator.actors.HostileClient;
import org.quillhouse.trials.simulator.actors.OneArchiving;
import org.quillhouse.trials.simulator.actors.SimCluster;
import org.quillhouse.trials.simulator.actors.SimMachines;
import org.quillhouse.trials.simulator.actors.SimScript;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.actors.World;
import org.quillhouse.trials.simulator.oracle.DurableState;
import org.quillhouse.trials.simulator.oracle.LateStepOracle;
import org.quillhouse.trials.simulator.oracle.ReferenceText;
import org.quillhouse.trials.simulator.world.EventQueue;
import org.quillhouse.trials.simulator.world.FaultKind;
import org.quillhouse.trials.simulator.world.RunShape;
import org.quillhouse.trials.simulator.world.SeededRandom;
import org.quillhouse.trials.simulator.world.SimNetwork;
import org.quillhouse.trials.simulator.world.SimProcess;
import org.quillhouse.trials.simulator.world.Violation;

/// A run in which scripts write to one story beside typing, and it may be archived, while its homes
/// fail. A write is often left with one home. [LateStepOracle] judges, besides the usual checks.
final class DenseWrites {
  private static final String STORY = "written";

  /// A write has 30 s, and its date is rounded and by another clock.
  private static final int OVERDUE_MILLIS = 34_000;

  /// A write's transaction is larger than this, and a vote or a key is smaller.
  private static final int SMALL_BYTES = 1_000;

  private static final int STEPS_A_WRITE = 3;

  private enum Act {
    WRITE,
    TYPE,
    CUT,
    MEND,
    CRASH,
    START,
    BLACKOUT,
    WIPE,
    BACK_UP,
    MOVE,
    READ,
    LEAVE,
    WAIT
  }

  private final World world;
  private final SimCluster cluster;
  private final SeededRandom random;
  private final HostileClient typists;
  private final SimScript scripts;
  private final DiskLosses losses;
  private final LateStepOracle late;
  private final List<SimNetwork.Cut> cuts = new ArrayList<>();

  /// The story that each PUT was made against.
  private final Map<Author, History> puts = new LinkedHashMap<>();

  private final Map<SimServer, DurableState> backups = new HashMap<>();
  private final List<Author> keys = new ArrayList<>();
  private @Nullable Author lastWriter;
  private int authors;
  private boolean isArchived;

  DenseWrites(World world) {
    this.world = world;
    cluster = world.cluster;
    random = world.random.fork();
    typists = new HostileClient(world);
    scripts = new SimScript(world);
    losses = new DiskLosses(world);
    late = new LateStepOracle(STORY, world.oracle, world.coverage);
  }

  static RunShape drawShape(SeededRandom random) {
    return new RunShape(
        random.pick(List.of(3, 3, 4, 6)),
        new Shards(16),
        1,
        List.of(STORY),
        0,
        10,
        5,
        List.of(FaultKind.FORGERY),
        0,
        0,
        random.scaled(100, 5_000),
        1_000,
        random.scaled(300, 10_000));
  }

  void play() {
    world.afterDiskWrite = server -> late.onWritten(server.name(), server.durableState());
    world.oracle.afterPublishing(this::onPublished);
    cluster.found(true, SimMachines.PLAIN);
    pass(1_500);
    var acts = new ArrayList<>(List.of(Act.WRITE, Act.TYPE, Act.MEND, Act.START));
    for (Act act : Act.values()) {
      random.ints(random.nextInt(3)).forEach(_ -> acts.add(act));
    }
    int archiveAt = random.oneIn(3) ? random.nextInt(20) : -1;
    for (int left = random.nextInt(20, 40); left >= 0; left--) {
      perform(random.pick(acts), aim());
      if (left == archiveAt) {
        archive();
      }
      pass(random.scaled(2, 3_000));
      world.oracle.checkDisks();
      losses.checkWholeShards();
    }
    healAndCheck();
  }

  private void perform(Act act, SimServer server) {
    world.time.note(() -> "ACT " + act + ", with " + server);
    switch (act) {
      case WRITE -> write(server);
      case TYPE -> type(server);
      case CUT -> isolate(server);
      case MEND -> mend();
      case CRASH -> crash(server);
      case START ->
          cluster.servers().stream().filter(_ -> !random.oneIn(3)).forEach(SimServer::start);
      case BLACKOUT -> blackOut();
      case WIPE -> wipe(server);
      case BACK_UP -> backups.put(server, server.durableState().copy());
      case MOVE -> move(server);
      case READ -> server.read(STORY, _ -> {});
      case LEAVE -> leave();
      case WAIT -> {
        leave();
        pass(random.nextInt(15_000, 45_000));
      }
    }
  }

  private void write(SimServer server) {
    var read = new ArrayList<History>();
    server.read(STORY, result -> read.addAll(historyIn(result)));
    world.time.runUntil(() -> !read.isEmpty(), EventQueue.SECOND);
    if (read.isEmpty()) {
      return;
    }
    History story = read.getFirst();
    Author author =
        lastWriter != null && story.count(lastWriter) == late.endOf(lastWriter) && !random.oneIn(4)
            ? lastWriter
            : newAuthor();
    lastWriter = author;
    int first = story.count(author);
    Set<Section> replaced = random.oneIn(3) ? Set.of() : Set.of(Section.BODY);
    var stamp = new CausalStamp(epochMillis() / 1000, List.of());
    String precondition = PutPrecondition.on(replaced, story, LossStamp.NONE).spelled();
    List<Edit> opening = List.of(new Edit.Field(author, first, stamp, PutField.NAME, precondition));
    String record = PutField.recordPrefix(Section.BODY.fieldName()) + letters(2 * SMALL_BYTES);
    List<Edit> transaction =
        List.of(
            new Edit.Field(author, first + 1, stamp.covering(2), PutField.NAME, record),
            new Edit.Insert(author, first + 2, null, null, Side.RIGHT, "w"));
    watch(transaction.getLast());
    puts.remove(author);
    if (!replaced.isEmpty()) {
      puts.put(author, story);
      keys.stream().filter(late::isPublished).forEach(key -> onOvertaken(author, key));
    }
    scripts.offer(STORY, server, List.of(opening));
    world.time.runUntil(
        () -> world.oracle.reference(STORY).published.getOrDefault(author, 0) > first,
        300 * EventQueue.MILLI);
    read.clear();
    server.read(STORY, result -> read.addAll(historyIn(result)));
    world.time.runUntil(() -> !read.isEmpty(), EventQueue.SECOND);
    if (read.stream().anyMatch(it -> it.count(author) == first + 1)) {
      closeWhenOverdue(author, first);
      send(server, List.of(opening, transaction));
    }
  }

  /// Mostly the other nodes do not get it, and a key or a crash follows.
  private void send(SimServer server, List<List<Edit>> write) {
    server.host.largestPacketToNodes = random.oneIn(4) ? Integer.MAX_VALUE : SMALL_BYTES;
    scripts.offer(STORY, server, write);
    pass(random.scaled(1, 200));
    if (random.nextBoolean()) {
      type(aim());
      pass(random.scaled(1, 1_000));
    }
    switch (random.nextInt(4)) {
      case 0 -> crash(server);
      case 1 -> blackOut();
      default -> {}
    }
  }

  /// A home that gets the opening late gives the write time of its own.
  private void closeWhenOverdue(Author write, int opening) {
    after(
        OVERDUE_MILLIS / 2,
        () -> {
          if (homes().stream().allMatch(it -> stepsOn(it, write) > opening)) {
            after(OVERDUE_MILLIS / 2, () -> closeIfLatest(write, opening));
          }
        });
  }

  private void closeIfLatest(Author write, int opening) {
    if (late.endOf(write) == opening + STEPS_A_WRITE) {
      late.close(write, "30 s");
    }
  }

  private Author type(SimServer server) {
    Author author = newAuthor();
    keys.add(author);
    watch(new Edit.Insert(author, 0, null, null, Side.RIGHT, "k"));
    typists.equivocate(STORY, server, author, "k");
    return author;
  }

  private void watch(Edit last) {
    late.watch(last);
    if (isArchived) {
      late.close(last.author(), "an archiving");
    }
  }

  private void onPublished(Author author) {
    if (keys.contains(author)) {
      puts.keySet().forEach(put -> onOvertaken(put, author));
    }
    late.check();
  }

  private void onOvertaken(Author put, Author key) {
    if (puts.getOrDefault(put, new History()).count(key) == 0) {
      late.close(put, "a key");
    }
  }

  /// One node does not hear of it, and may have an edit that no other has.
  private void archive() {
    SimServer unaware = aim();
    world.time.note(() -> "THE STORY IS ARCHIVED, UNKNOWN TO " + unaware);
    if (random.nextBoolean()) {
      write(unaware);
    }
    isolate(unaware);
    type(unaware);
    AccessPolicy.Archivings order = new OneArchiving(STORY, STORY + ".1");
    cluster.servers().stream().filter(it -> it != unaware).forEach(it -> it.hearOf(order));
    // What the others had taken reaches their disks.
    pass(1_000);
    isArchived = true;
    late.closeAllButThoseOn(it -> !it.equals(unaware.name()), "an archiving");
    after(random.scaled(1, 20_000), () -> unaware.hearOf(order));
  }

  private void healAndCheck() {
    world.time.note(() -> "ALL IS HEALED");
    mend();
    cluster.servers().forEach(SimServer::start);
    var finalChecks = new FinalChecks(world, List.of(), losses);
    finalChecks.shardsSettle();
    pass(5_000);
    if (!isArchived) {
      Author key = type(aim());
      Violation.unless(
          world.time.runUntil(() -> late.isPublished(key), 5 * EventQueue.SECOND),
          () -> "a healthy cluster does not save a key");
    }
    leave();
    pass(OVERDUE_MILLIS);
    finalChecks.clusterSettles();
    finalChecks.everythingOpens();
    pass(OVERDUE_MILLIS);
    for (SimServer server : cluster.servers()) {
      Violation.unless(
          server.node().orElseThrow().meter(Meter.UNDECIDED_WRITES) == 0,
          () -> server + " leaves a write undecided");
      server.countMeters();
    }
  }

  private void crash(SimServer server) {
    losses.failures.add(1);
    server.crash(random.oneIn(3));
  }

  private void blackOut() {
    losses.failures.add(1);
    boolean isPowerCut = random.nextBoolean();
    cluster.servers().stream().filter(_ -> !random.oneIn(6)).forEach(it -> it.crash(isPowerCut));
    if (random.nextBoolean()) {
      mend();
      pass(random.scaled(100, 40_000));
      cluster.servers().forEach(SimServer::start);
    }
  }

  private void wipe(SimServer server) {
    if (losses.claim(server)) {
      losses.failures.add(1);
      DurableState backup = backups.remove(server);
      if (backup == null) {
        losses.wipe(server);
      } else {
        losses.rollBack(server, backup);
      }
      server.start();
    }
  }

  private void move(SimServer leaving) {
    for (Member member : cluster.servingIn(leaving.member.rack())) {
      if (!member.equals(leaving.member)) {
        cluster.assign(cluster.shards.of(STORY), member);
      }
    }
  }

  private void leave() {
    scripts.leave();
    typists.stopEquivocating();
  }

  private void isolate(SimServer server) {
    losses.failures.add(1);
    var others = cluster.servers().stream().filter(it -> it != server).map(it -> it.host).toList();
    for (var cut :
        List.of(
            new SimNetwork.Cut(List.of(server.host), others),
            new SimNetwork.Cut(others, List.of(server.host)))) {
      cuts.add(cut);
      world.network.cut(cut);
    }
  }

  private void mend() {
    cuts.forEach(world.network::mend);
    cuts.clear();
    cluster.servers().forEach(it -> it.host.largestPacketToNodes = Integer.MAX_VALUE);
  }

  private static List<History> historyIn(ReadResult<List<byte[]>> result) {
    return switch (result) {
      case ReadResult.Found(var batches) -> List.of(Replica.load(batches).history());
      case ReadResult.NoSuchStory<?> _ -> List.of(new History());
      case ReadResult.NotNow<?> _ -> List.of();
    };
  }

  private static int stepsOn(SimServer server, Author author) {
    return server.durableState().contentsOf(DiskLayout.storyPrefix(STORY)).version().count(author);
  }

  private Author newAuthor() {
    authors++;
    return new Author(ReferenceText.EQUIVOCATOR + authors % 4, authors);
  }

  private String letters(int count) {
    return random.ints(count, 'a', 'z').mapToObj(Character::toString).collect(Collectors.joining());
  }

  private long epochMillis() {
    return SimProcess.EPOCH_MILLIS + world.time.nowMicros() / EventQueue.MILLI;
  }

  private List<SimServer> homes() {
    return cluster.placementOf(STORY).names().stream().map(cluster::server).toList();
  }

  private SimServer aim() {
    return random.pick(random.oneIn(5) ? cluster.servers() : homes());
  }

  private void after(int millis, Runnable task) {
    world.time.after(millis * EventQueue.MILLI, task);
  }

  private void pass(int millis) {
    world.time.runFor(millis * EventQueue.MILLI);
  }
}
