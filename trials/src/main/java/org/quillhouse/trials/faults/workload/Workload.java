package org.quillhouse.trials.faults.workload;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Folders;
import org.quillhouse.trials.cluster.LoadBalancer;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.history.HistoryEntry;
import org.quillhouse.trials.faults.rig.Parallel;
import org.quillhouse.trials.faults.rig.Recorder;
import org.quillhouse.trials.faults.rig.StoryPool;
import org.quillhouse.trials.faults.rig.Volumes;
import org.quillhouse.trials.faults.workload.Journalist.Assignment;
import org.quillhouse.trials.faults.workload.Journalist.Job;

/// The load: every journalist and their laptops, in groups that share a process, the robots that
/// read stories over HTTP, and the [NonTypingWorkload]. One thread directs it.
public final class Workload implements AutoCloseable {
  private static final int BURST_CHARACTERS = 20;
  private static final int READY_TIMEOUT_SECONDS = 180;
  private static final int PINNED_ONE_IN = 19;
  private static final int BEHIND_BALANCER_ONE_IN = 5;
  private static final int WATCHING_ONE_IN = 7;
  private static final int HOT_WATCHING = 2;

  private record Group(LaptopsProcess process, List<Journalist> journalists) {}

  private final ClusterDirectory cluster;
  private final Optional<Node> balancer;
  private final WorkloadShape shape;
  private final Path dir;
  private final Recorder recorder;
  private final StoryPool stories;
  private final SplittableRandom random;
  private final List<Assignment> assignments;
  private final Map<Integer, Group> groups = new TreeMap<>();
  private final ReentrantReadWriteLock turns = new ReentrantReadWriteLock(true);
  private final Journalist.Shared shared;
  private final HttpReaders httpReaders;
  private final NonTypingWorkload backgroundJobs;
  private final Volumes volumes;

  public Workload(
      ClusterDirectory cluster,
      @Nullable LoadBalancer balancer,
      WorkloadShape shape,
      Path dir,
      Volumes volumes,
      Recorder recorder) {
    this.balancer = Optional.ofNullable(balancer).map(LoadBalancer::asNode);
    this.volumes = volumes;
    this.cluster = cluster;
    this.shape = shape;
    this.dir = dir;
    this.recorder = recorder;
    random = new SplittableRandom(shape.seed());
    stories = new StoryPool(recorder, shape.stories());
    shared = new Journalist.Shared(stories, recorder, turns.readLock(), shape.pace);
    assignments = drawAssignments();
    httpReaders = new HttpReaders(cluster, shared, shape.readsPerSecond(), random.split());
    backgroundJobs = new NonTypingWorkload(cluster, shared, httpReaders, new Random(shape.seed()));
  }

  public ClusterDirectory cluster() {
    return cluster;
  }

  public Optional<Node> balancer() {
    return balancer;
  }

  public WorkloadShape shape() {
    return shape;
  }

  public StoryPool stories() {
    return stories;
  }

  public HttpReaders httpReaders() {
    return httpReaders;
  }

  public BulkLaptops bulkLaptops() {
    return new BulkLaptops(cluster, recorder, dir.resolve(stories.newId("annex")));
  }

  public int groupCount() {
    return realGroupCount() + shape.lightProcesses();
  }

  /// The groups of real laptops have the lowest numbers.
  public int realGroupCount() {
    return shape.realProcesses();
  }

  public List<Journalist> journalists() {
    return groups.values().stream().flatMap(group -> group.journalists().stream()).toList();
  }

  public List<Journalist> hotWatchers() {
    return journalists().stream().filter(one -> one.assignment().job() == Job.HOT_WATCHER).toList();
  }

  public List<Journalist> journalistsOf(int group) {
    Group running = groups.get(group);
    return running == null ? List.of() : running.journalists();
  }

  /// Writes the hot story, and then sets everybody to work.
  public void open() {
    writeHotStory();
    setToWork();
  }

  /// Goes on with the stories and the laptops of a record.
  public void reopen(Path record) {
    Recorder.replay(record, stories::recall);
    setToWork();
  }

  /// Writes a new hot story, and restarts every laptop so that the hot story's laptops open it.
  public void replaceHotStory() {
    killAll();
    stories.replaceHot();
    writeHotStory();
    startAndAwait();
  }

  private void setToWork() {
    startAndAwait();
    Thread.ofVirtual().start(httpReaders);
    backgroundJobs.start(shape.editors(), dir);
    recorder.note(
        "%,d laptops in %d processes are at work".formatted(assignments.size(), groupCount()));
  }

  public void startAndAwait() {
    start();
    awaitReady();
  }

  /// Starts every group that is not running.
  public void start() {
    for (int index = 0; index < groupCount(); index++) {
      if (!groups.containsKey(index)) {
        volumes.attach(groupDir(index));
        groups.put(index, startGroup(groupDir(index), assignmentsOf(index)));
      }
    }
  }

  /// Waits until everybody has a story open.
  public void awaitReady() {
    awaitReady(journalists());
  }

  public void kill(int group) {
    Group killed = groups.remove(group);
    if (killed != null) {
      killed.process().kill();
    }
  }

  public void killAll() {
    List<Group> killed = List.copyOf(groups.values());
    groups.clear();
    Parallel.forEach(killed, killed.size(), group -> group.process().kill());
  }

  /// Kills a group whose disks have written nothing for this long.
  public void killStalled(int group, double seconds) {
    Group killed = groups.remove(group);
    if (killed != null) {
      killed.process().killStalled(volumes, groupDir(group), seconds);
    }
  }

  /// Drops what a killed group had not fsynced.
  public void cutPower(int group) {
    volumes.cutPower(groupDir(group));
  }

  /// Copies a killed group's disks.
  public void backUp(int group) {
    Folders.replace(dir.resolve("laptops-backup"), groupDir(group));
  }

  /// Gives a killed group the disks of the last backup.
  public void restore(int group) {
    Folders.replace(groupDir(group), dir.resolve("laptops-backup"));
    volumes.flush(groupDir(group));
    recorder.add(new HistoryEntry.LaptopsReplaced(names(assignmentsOf(group))));
  }

  /// Takes a killed group's disks away, so that it cannot send again what the servers lose.
  public void wipe(int group) {
    Folders.delete(groupDir(group));
    recorder.add(new HistoryEntry.LaptopsReplaced(names(assignmentsOf(group))));
  }

  /// Returns once nobody is typing or reading, and keeps it so until [#resume].
  public void pause() {
    turns.writeLock().lock();
  }

  /// In a quiet period, waits until no background job's request is under way either.
  public void awaitBackgroundJobs() {
    backgroundJobs.awaitAnswers();
  }

  public void pollFeed() {
    backgroundJobs.pollInQuiet();
  }

  public void resume() {
    turns.writeLock().unlock();
  }

  @Override
  public void close() {
    httpReaders.stop();
    killAll();
    if (turns.isWriteLockedByCurrentThread()) {
      resume();
    }
    backgroundJobs.stop();
    httpReaders.awaitAnswers();
  }

  private void writeHotStory() {
    String token = cluster.token("archive", "editor");
    var assignment =
        new Assignment("archive", token, Job.HOT_WATCHER, cluster.urls(), false, false);
    Group archive = startGroup(dir.resolve("laptops-archive"), List.of(assignment));
    try {
      awaitReady(archive.journalists());
      archive
          .journalists()
          .getFirst()
          .scatter(stories.hot(), shape.hotCharacters() / BURST_CHARACTERS, BURST_CHARACTERS);
      long deadlineMicros = recorder.after(READY_TIMEOUT_SECONDS);
      while (!stories.hot().isSaved() && recorder.nowMicros() < deadlineMicros) {
        recorder.sleep(0.05);
      }
      if (!stories.hot().isSaved()) {
        throw new IllegalStateException("the hot story could not be saved, with no fault yet");
      }
    } finally {
      archive.process().kill();
    }
  }

  private Group startGroup(Path groupDir, List<Assignment> members) {
    var laptopsProcess = new LaptopsProcess(groupDir, cluster.ca(), members, stories, recorder);
    List<Journalist> journalists =
        members.stream()
            .map(assignment -> new Journalist(assignment, shared, laptopsProcess, random.split()))
            .toList();
    journalists.forEach(Thread.ofVirtual()::start);
    return new Group(laptopsProcess, journalists);
  }

  private void awaitReady(List<Journalist> journalists) {
    CompletableFuture.allOf(
            journalists.stream().map(Journalist::ready).toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, READY_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join();
    long waiting = journalists.stream().filter(one -> !one.ready().isDone()).count();
    if (waiting > 0) {
      recorder.incident(Guarantee.STAYS_UP, waiting + " laptops could not open their first story");
    }
  }

  private List<Assignment> drawAssignments() {
    var jobs = new ArrayList<Job>();
    jobs.addAll(Collections.nCopies(shape.hotTypists(), Job.HOT_TYPIST));
    jobs.addAll(Collections.nCopies(shape.hotWatchers() - shape.lightWatchers(), Job.HOT_WATCHER));
    jobs.addAll(Collections.nCopies(shape.reporters(), Job.REPORTER));
    jobs.addAll(Collections.nCopies(Math.max(0, shape.realLaptops() - jobs.size()), Job.READER));
    jobs.addAll(Collections.nCopies(shape.lightWatchers(), Job.LIGHT_WATCHER));
    List<String> names = IntStream.range(0, shape.laptops()).mapToObj(i -> "l" + i).toList();
    List<String> tokens = names.stream().map(name -> cluster.token(name, "editor")).toList();
    var drawn = new ArrayList<Assignment>();
    for (int i = 0; i < shape.laptops(); i++) {
      Job job = jobs.get(i);
      var servers = new ArrayList<>(cluster.urls());
      Collections.shuffle(servers, new Random(random.nextLong()));
      boolean pinned = i % PINNED_ONE_IN == 1;
      // An event for each change on each of the hot story's laptops would be a million a second.
      boolean watches =
          job.onHotStory
              ? job.hasHotReplica() && i - jobs.indexOf(job) < HOT_WATCHING
              : i % WATCHING_ONE_IN == 0;
      List<String> given = List.copyOf(servers.subList(0, pinned ? 1 : 3));
      if (!pinned && i % BEHIND_BALANCER_ONE_IN == 2 && balancer.isPresent()) {
        given = List.of(balancer.get().url());
        pinned = true;
      }
      drawn.add(new Assignment(names.get(i), tokens.get(i), job, given, pinned, watches));
    }
    return drawn;
  }

  private List<Assignment> assignmentsOf(int group) {
    return IntStream.range(0, assignments.size())
        .filter(i -> groupOf(i) == group)
        .mapToObj(assignments::get)
        .toList();
  }

  private int groupOf(int laptop) {
    return laptop < shape.realLaptops()
        ? laptop % realGroupCount()
        : realGroupCount() + laptop % shape.lightProcesses();
  }

  private Path groupDir(int group) {
    return dir.resolve("laptops-" + group);
  }

  private static List<String> names(List<Assignment> assignments) {
    return assignments.stream().map(Assignment::laptop).toList();
  }
}
