package org.quillhouse.trials.bench;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.Story;

/// One spell of work by the laptops of a [Shape], from their arrival to the check of what they
/// left.
///
/// The benchmark's thread calls [#arrive], [#begin] and [#end], in every part. Between the last two
/// it is free to do things to the cluster, at moments given in seconds of the measured time.
final class Shift implements AutoCloseable {
  private static final int ARRIVING_AT_ONCE = 64;
  private static final long SETTLE_MILLIS = 2_000;
  private static final long DRAIN_SECONDS = 180;

  private record Place(Seat seat, String story, @Nullable Typist typist) {}

  private record Under(
      Meeting.Offset offset,
      Usage usage,
      double cpuSeconds,
      CompletableFuture<Floor.Samples> floor) {}

  private final Rig rig;
  private final Shape shape;
  private final List<Place> places = new ArrayList<>();
  private final Map<Executor, Sightings> sightings = new ConcurrentHashMap<>();
  private final List<HotStory> hotStories = new ArrayList<>();
  private final Queue<Laptop> laptops = new ConcurrentLinkedQueue<>();
  private final Audit audit;

  private int numbered;
  private int seconds;
  private long typingFromNanos;
  private @Nullable Under under;
  private List<Usage.Load> warmUpLoads = List.of();

  /// Starts a run. The hot stories get their opening text, and nothing more until [#arrive].
  Shift(Rig rig, Shape shape) {
    this.rig = rig;
    this.shape = shape;
    audit = new Audit(rig);
    rig.beginRun();
    Shape.Hot hot = shape.hot();
    for (int i = 0; i < hot.stories(); i++) {
      String id = hotStory(i);
      if (rig.meeting().owns(i)) {
        hotStories.add(new HotStory(rig, id, hot.characters()));
      }
      seat(hot.typists(), () -> id, true, Shape.HOT_KEYS_A_SECOND, null);
      seat(hot.watchers(), () -> id, true, 0, null);
    }
    Shape.Ordinary rest = shape.ordinary();
    var popularity = new Zipf(rest.stories());
    var random = rig.random("stories");
    Supplier<String> draw = () -> rig.story("story-" + popularity.draw(random));
    seat(rest.typists(), draw, false, rest.keysASecond(), rest.roaming() ? popularity : null);
    seat(rest.readers(), draw, false, 0, null);
    rig.meeting().awaitOthers();
  }

  /// Runs a shift in which nothing else happens.
  static Outcome run(Rig rig, Shape shape) {
    try (var shift = new Shift(rig, shape)) {
      shift.arrive();
      shift.begin(rig.options().seconds);
      Outcome outcome = shift.end();
      shift.audit().checkAll();
      return outcome;
    }
  }

  String hotStory(int index) {
    return rig.story("hot-" + index);
  }

  /// After [#end] it knows what the shift's laptops saved and have open.
  Audit audit() {
    return audit;
  }

  /// Has the hot stories typed, and then every laptop started and its story opened.
  void arrive() {
    for (HotStory story : hotStories) {
      rig.say("typing a story of %,d characters".formatted(shape.hot().characters()));
      story.typeTheRest();
    }
    rig.meeting().awaitOthers();
    rig.say("starting %,d of %,d laptops".formatted(places.size(), shape.laptops()));
    Waits.forEach(places, ARRIVING_AT_ONCE, this::sitDown);
    Waits.sleepMillis(SETTLE_MILLIS);
  }

  /// Has every laptop join its story's company, so that an editor draws a caret for each.
  void showCarets() {
    places.forEach(place -> place.seat().story().here(new byte[1]));
  }

  /// Starts the typing, and returns when the warm-up is over.
  void begin(int measuredSeconds) {
    seconds = measuredSeconds;
    Meeting meeting = rig.meeting();
    Meeting.Offset offset = meeting.compareClocks();
    Usage idle = readUsage();
    meeting.awaitOthers();
    typingFromNanos = meeting.agree(System.nanoTime() + 500_000_000) - offset.aheadNanos();
    rig.say("typing: %d s to warm up, then %d s measured".formatted(warmUpSeconds(), seconds));
    long fromNanos = typingFromNanos;
    long toNanos = nanosAt(seconds);
    for (Place place : places) {
      Typist typist = place.typist();
      if (typist != null) {
        place.seat().laptop().thread().execute(() -> typist.work(fromNanos, toNanos));
      }
    }
    // Early, so that the readings are not part of what is measured.
    sleepUntil(-1);
    Usage usage = readUsage();
    warmUpLoads = usage.since(idle);
    var floor = Floor.measure(rig, nanosAt(0), seconds);
    sleepUntil(0);
    under = new Under(offset, usage, Usage.ownCpuSeconds(), floor);
    rig.say("measuring");
  }

  /// The nodes, by how hard they worked in the warm-up. Only the leading part knows.
  List<Usage.Load> warmUpLoads() {
    return warmUpLoads;
  }

  void sleepUntil(double second) {
    Waits.sleepUntil(nanosAt(second));
  }

  /// Now, in seconds of the measured time.
  double second() {
    return (System.nanoTime() - nanosAt(0)) / 1e9;
  }

  /// The second at which a seat, in any part, last applied an edit by somebody who has none.
  double lastStrangerSecond() {
    long nanos =
        Collections.max(
            Waits.forEach(
                places, ARRIVING_AT_ONCE, p -> p.seat().ask(p.seat()::lastStrangerNanos)));
    return Collections.max(rig.meeting().gather((nanos - nanosAt(0)) / 1e9, Double.class));
  }

  /// Waits until every key is typed, saved and seen.
  Outcome end() {
    Under began = Objects.requireNonNull(under);
    sleepUntil(seconds);
    double cores = (Usage.ownCpuSeconds() - began.cpuSeconds()) / second();
    List<Usage.Load> loads = readUsage().since(began.usage());
    Waits.until(
        () -> !Waits.forEach(places, places.size() + 1, this::isFinished).contains(false),
        DRAIN_SECONDS,
        "some keys are not saved");
    rig.meeting().awaitOthers();
    awaitDeliveries();
    Meeting.Offset offset = rig.meeting().compareClocks();
    Tape tape = export(sharedMicros(began.offset(), offset), offset.errorNanos() / 1000, cores);
    tape.typed()
        .forEach(t -> audit.expectSaved(t.writer().story(), t.writer().user(), t.due().length));
    places.forEach(place -> audit.expectEqual(place.seat().story()));
    List<Tape> tapes = rig.meeting().gather(tape, Tape.class);
    Floor floor = Floor.of(rig.meeting().gather(began.floor().join(), Floor.Samples.class));
    return new Outcome(tapes, warmUpSeconds(), seconds, floor, loads);
  }

  @Override
  public void close() {
    Waits.forEach(laptops, ARRIVING_AT_ONCE, laptop -> laptop.stop().thenApply(_ -> true));
  }

  private void seat(
      int count, Supplier<String> story, boolean hot, double keysASecond, @Nullable Zipf roams) {
    for (int i = 0; i < count; i++) {
      // Drawn in every part, so that who opens what does not depend on how many there are.
      String id = story.get();
      var seat = new Seat(numbered++, hot);
      if (rig.meeting().owns(seat.number())) {
        var random = rig.random(seat.user());
        Supplier<String> next =
            roams == null ? null : () -> rig.story("story-" + roams.draw(random));
        boolean tally = hot && shape.hot().tally();
        Typist typist =
            keysASecond == 0 ? null : new Typist(seat, random, keysASecond, tally, next);
        places.add(new Place(seat, id, typist));
      }
    }
  }

  private CompletableFuture<Story> sitDown(Place place) {
    Seat seat = place.seat();
    return rig.start(seat.user(), seat.number(), seat)
        .thenCompose(laptop -> {
          laptops.add(laptop);
          seat.take(laptop, sightings.computeIfAbsent(laptop.thread(), _ -> new Sightings()));
          return seat.ask(() -> seat.moveTo(place.story())).thenCompose(opening -> opening);
        });
  }

  private CompletableFuture<Boolean> isFinished(Place place) {
    Typist typist = place.typist();
    return place.seat().ask(() -> (typist == null || typist.isDone()) && place.seat().isAllSaved());
  }

  /// A key that is still on its way to a watcher must count with all its lateness. So each open
  /// copy has to have as many keys as all the parts have typed into its story.
  private void awaitDeliveries() {
    var typed = new HashMap<String, Long>();
    Waits.forEach(places, places.size() + 1, place -> place.seat().ask(place.seat()::keysByStory))
        .forEach(keys -> keys.forEach((story, count) -> typed.merge(story, count, Long::sum)));
    Map<String, Long> all = rig.meeting().sum(typed);
    var behind = new ArrayList<>(places.stream().map(Place::seat).toList());
    Waits.until(
        () -> {
          var has = Waits.forEach(behind, ARRIVING_AT_ONCE, seat -> seat.ask(() -> seat.has(all)));
          var answers = has.iterator();
          behind.removeIf(_ -> answers.next());
          return behind.isEmpty();
        },
        DRAIN_SECONDS,
        "some watchers lack keys that were saved");
  }

  /// Clocks drift by milliseconds a minute, so the offset is taken to have moved evenly.
  private LongUnaryOperator sharedMicros(Meeting.Offset first, Meeting.Offset last) {
    double drift =
        (double) (last.aheadNanos() - first.aheadNanos()) / (last.ownNanos() - first.ownNanos());
    long fromNanos = typingFromNanos;
    return nanos -> (nanos - fromNanos + (long) (drift * (nanos - first.ownNanos()))) / 1000;
  }

  private Tape export(LongUnaryOperator toShared, long clockErrorMicros, double cores) {
    List<Tape> seats =
        Waits.forEach(places, ARRIVING_AT_ONCE, p -> p.seat().ask(() -> p.seat().export(toShared)));
    var seen = new HashMap<Tape.Writer, Tape.Seen>();
    sightings.forEach((loop, its) ->
        CompletableFuture.supplyAsync(() -> its.export(toShared), loop)
            .join()
            .forEach(one -> seen.merge(one.writer(), one, Tape.Seen::later)));
    return new Tape(
        seats.stream().flatMap(seat -> seat.typed().stream()).toList(),
        List.copyOf(seen.values()),
        seats.stream().flatMap(seat -> seat.moves().stream()).toList(),
        seats.stream().mapToInt(Tape::retryableRefusals).sum(),
        seats.stream().mapToInt(Tape::otherRefusals).sum(),
        clockErrorMicros,
        cores);
  }

  private Usage readUsage() {
    return rig.meeting().isLeader() ? Usage.read(rig.cluster()) : new Usage(0, List.of());
  }

  private int warmUpSeconds() {
    return rig.options().warmUpSeconds;
  }

  private long nanosAt(double second) {
    return typingFromNanos + (long) ((warmUpSeconds() + second) * 1e9);
  }
}
