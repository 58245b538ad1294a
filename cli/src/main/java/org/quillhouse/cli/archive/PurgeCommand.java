package org.quillhouse.cli.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.quillhouse.cli.backup.ArchivingRecords;
import org.quillhouse.cli.backup.BackupOrigin;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.cli.common.DurationConverter;
import org.quillhouse.cli.common.FolderOption;
import org.quillhouse.cli.common.HistoryReader;
import org.quillhouse.cli.common.Prompt;
import org.quillhouse.node.access.AuditEntry;
import org.quillhouse.node.access.AuditRoutes;
import org.quillhouse.node.backup.FollowRoutes;
import org.quillhouse.node.config.ClusterFile;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.disk.DataFolder;
import org.quillhouse.node.purge.PurgeRoutes;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.node.storage.DiskLayout;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/// Orders a purge, and waits until every node and the follower have carried it out. Once it is
/// ordered they do so by themselves, so running this again only waits again.
@Command(name = "purge", description = "Erases an archived story's words for good.")
public final class PurgeCommand implements Callable<Integer> {
  private static final Duration POLL_TIME = Duration.ofMillis(300);

  /// A node that does not answer for so long is down, and is not waited for.
  private static final Duration SILENCE = Duration.ofSeconds(10);

  private static final int AUDIT_PAGE_LINES = 5_000;

  private static final String OUT_OF_REACH =
      """
      A purge cannot reach:
        - earlier backups, and snapshots or copies of disks and folders. `quillhouse grep` says which backups have the words;
        - the disks of retired nodes, and other copies of this cluster's folder;
        - what customers have received;
        - folders that `export` has written;
        - laptops that stay offline, or that have unsent edits to the story. A Java laptop keeps its copy until it next opens the story.\
      """;

  @Spec CommandSpec spec;

  @Mixin FolderOption dir;

  @Parameters(paramLabel = "STORY")
  String story;

  @Option(names = "--yes", description = "Does not ask.")
  boolean isAgreed;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description =
          "How long to wait for nodes that are still erasing, and for the follower (10m).")
  Duration timeout = Duration.ofMinutes(10);

  @Override
  public Integer call() throws InterruptedException, IOException {
    if (!Names.isValid(story)) {
      throw new ParameterException(spec.commandLine(), "a story's id is " + Names.RULE);
    }
    ClusterFolder folder = dir.folder();
    var records = new ArchivingRecords(BackupOrigin.of(folder));
    records.requireWritable();
    try (var admin = new AdminClient(folder)) {
      var plan =
          admin.askAny(
              "POST", PurgeRoutes.PLAN, new PurgeRoutes.Subject(story), PurgeRoutes.Plan.class);
      System.err.println(OUT_OF_REACH);
      if (!plan.isOrdered()) {
        requireAgreement(plan);
        keepAudit(admin);
      }
      records.savePurge(story, plan.origin());
      admin.askAny(
          "POST", PurgeRoutes.PATH, new PurgeRoutes.Subject(story), PurgeRoutes.Plan.class);
      // An `archive` that was cut short has recorded a text that no backup has, for `grep` to find.
      for (String closed : plan.closed()) {
        records.dropEditsOf(closed);
      }
      Map<String, String> obstacles = awaitCopies(admin);
      addIdleStores(folder, obstacles);
      if (!obstacles.isEmpty()) {
        throw new SetupException(
            "the purge is in force, and no node gives the words out, but not every copy has confirmed. Run this again once they can:"
                + obstacles.entrySet().stream()
                    .map(it -> "\n  " + it.getKey() + ": " + it.getValue())
                    .collect(Collectors.joining()));
      }
      System.out.printf(
          "%s is purged on every node%s.%n",
          story, lagOfFollower(admin).isPresent() ? ", and at the follower" : "");
      return 0;
    }
  }

  private void keepAudit(AdminClient admin) throws InterruptedException {
    List<AuditEntry> audit = AuditRoutes.entriesIn(new HistoryReader(admin).read(story));
    for (List<AuditEntry> page : Lists.partition(audit, AUDIT_PAGE_LINES)) {
      admin.askAny("POST", PurgeRoutes.AUDIT, new PurgeRoutes.AuditPage(story, page), Map.class);
    }
  }

  /// A restore writes whole stores into this folder, and nodes usually run from copies of those.
  /// One that is no home of the story may still have its headline, in the feed's log.
  private void addIdleStores(ClusterFolder folder, Map<String, String> obstacles) {
    for (ClusterFile.Entry node : folder.clusterFile().nodes()) {
      Path data = Path.of(node.data());
      if (!obstacles.containsKey(node.name())
          && DataFolder.isIdle(data)
          && DataFolder.inspect(data, DiskLayout.allDigestsPrefix(), Iterator::hasNext)
              .orElse(false)) {
        obstacles.put(
            data.toString(),
            "this has the story or may have its sign-offs, and %s does not run from it. Delete it"
                .formatted(node.name()));
      }
    }
  }

  private void requireAgreement(PurgeRoutes.Plan plan) {
    var prompt = new Prompt(System.in, new PrintWriter(System.err, true, UTF_8));
    String question =
        "Erase all edits and comments of %s, and the words of its sign-offs, for good? %s is not touched."
            .formatted(story, plan.successor());
    if (!isAgreed && !prompt.isYes(question)) {
      throw new SetupException("nothing was purged; answer yes, or add --yes");
    }
  }

  /// Returns the copies that have not confirmed, each with the reason.
  private Map<String, String> awaitCopies(AdminClient admin) throws InterruptedException {
    List<Member> nodes = admin.everyMember();
    Instant began = Instant.now();
    var heardAt = new HashMap<String, Instant>();
    var obstacles = new TreeMap<String, String>();
    boolean isWorthWaiting;
    do {
      Thread.sleep(POLL_TIME);
      obstacles.clear();
      isWorthWaiting = false;
      boolean isFollowed = false;
      for (var answer : askEach(admin, nodes).entrySet()) {
        String node = answer.getKey();
        Optional<PurgeRoutes.Progress> progress = answer.getValue().join();
        isFollowed |= progress.filter(PurgeRoutes.Progress::isFollowed).isPresent();
        if (progress.filter(PurgeRoutes.Progress::isErasing).isPresent()) {
          heardAt.put(node, Instant.now());
        }
        String obstacle = progress.map(PurgeRoutes.Progress::obstacle).orElse("it does not answer");
        if (!obstacle.isEmpty()) {
          obstacles.put(node, obstacle);
          isWorthWaiting |= Instant.now().isBefore(heardAt.getOrDefault(node, began).plus(SILENCE));
        }
      }
      Optional<Duration> lag = isFollowed ? Optional.empty() : lagOfFollower(admin);
      if (lag.isPresent()) {
        obstacles.put(
            "the follower",
            "it has not rewritten its folder. If it is gone for good, delete that, and run `backup --unfollow`");
        // It falls behind while it rewrites, so only one that was behind at the start is given up.
        isWorthWaiting |=
            Instant.now().minus(lag.get()).isAfter(began.minus(SILENCE))
                || Instant.now().isBefore(began.plus(SILENCE));
      }
    } while (isWorthWaiting && Instant.now().isBefore(began.plus(timeout)));
    return obstacles;
  }

  private Map<String, CompletableFuture<Optional<PurgeRoutes.Progress>>> askEach(
      AdminClient admin, List<Member> nodes) {
    var body =
        HttpRequest.BodyPublishers.ofString(
            Json.MAPPER.writeValueAsString(new PurgeRoutes.Subject(story)));
    return nodes.stream()
        .collect(
            Collectors.toMap(
                Member::name,
                node ->
                    admin.ask(
                        admin.request(node.url() + PurgeRoutes.PROGRESS).POST(body).build(),
                        PurgeRoutes.Progress.class)));
  }

  /// Empty unless the cluster expects one.
  private static Optional<Duration> lagOfFollower(AdminClient admin) {
    return Optional.ofNullable(
            admin.askAny("GET", FollowRoutes.LAG, null, FollowRoutes.Lag.class).millis())
        .map(Duration::ofMillis);
  }
}
