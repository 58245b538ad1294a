package org.quillhouse.cli.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.cli.common.DurationConverter;
import org.quillhouse.cli.common.FolderOption;
import org.quillhouse.cli.common.Plurals;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.backup.BackupRoutes.Wanted;
import org.quillhouse.node.config.SetupException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/// Copies every story out of a running cluster, with all that was acknowledged before it began. It
/// holds the ids of a few shards and a few megabytes of stories at a time. It goes on with a rack
/// down, and fails rather than leave a story out.
@Command(name = "backup", description = "Copies a running cluster's stories and history to a file.")
public final class BackupCommand implements Callable<Integer> {
  private static final int GROUPS_AT_ONCE = 4;
  private static final int STORIES_A_REQUEST = 256;

  /// Stories are copied at different moments, one id prefix after another. This is the reverse of
  /// the order in which a sign-off is written. So every sign-off that a story lists is in the
  /// copied feed, and every one in the feed has its text and its embargo entry. A story is copied
  /// with the longest prefix that matches it.
  private static final List<String> PREFIXES = List.of("_signoffs", "_wire.", "_", "");

  @Mixin FolderOption dir;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "How long to wait for a shard that cannot be read (2m).")
  Duration timeout = Duration.ofMinutes(2);

  @Parameters(paramLabel = "FILE", description = "Replaced only by a complete backup.")
  Path path;

  @Override
  public Integer call() throws InterruptedException {
    var folder = dir.folder();
    Instant began = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    ExecutorService workers = Executors.newFixedThreadPool(GROUPS_AT_ONCE);
    try (var admin = new AdminClient(folder);
        var file = new BackupFile(path, admin.archivedStories())) {
      var sources = new ShardSources(admin, folder.clusterFile());
      sources.locate();
      while (sources.groups().isEmpty()) {
        waitFor(0, began, sources);
      }
      for (String prefix : PREFIXES) {
        var copies = new ArrayList<Future<Integer>>();
        for (List<Integer> group : sources.groups()) {
          copies.add(workers.submit(() -> copy(group, prefix, sources, file)));
        }
        for (Future<Integer> copy : copies) {
          copy.get();
        }
      }
      System.out.printf(
          "%s has %s, with all that was saved before %s.%n",
          path, Plurals.stories(file.finish()), began);
      return 0;
    } catch (IOException e) {
      throw new SetupException("cannot write " + path, e);
    } catch (ExecutionException e) {
      throw new SetupException(
          "no backup was made", e.getCause() instanceof Exception cause ? cause : e);
    } finally {
      workers.shutdownNow();
    }
  }

  private int copy(List<Integer> group, String prefix, ShardSources sources, BackupFile file)
      throws IOException, InterruptedException {
    Instant progressAt = Instant.now();
    Optional<ShardSources.Contents> contents = sources.contentsOf(group, prefix);
    if (contents.isEmpty() && group.size() > 1) {
      // They may no longer have the same homes.
      int copied = 0;
      for (int each : group) {
        copied += copy(List.of(each), prefix, sources, file);
      }
      return copied;
    }
    int shard = group.getFirst();
    while (contents.isEmpty()) {
      waitFor(shard, progressAt, sources);
      contents = sources.contentsOf(group, prefix);
    }
    List<String> longer = PREFIXES.stream().filter(it -> it.length() > prefix.length()).toList();
    List<Wanted> wanted =
        contents.get().stories().stream()
            .filter(it -> longer.stream().noneMatch(it.story()::startsWith))
            .toList();
    String url = contents.get().url();
    int done = 0;
    while (done < wanted.size()) {
      List<BackupEntry> entries =
          sources.fetch(
              url, wanted.subList(done, Math.min(wanted.size(), done + STORIES_A_REQUEST)));
      if (entries.isEmpty()) {
        waitFor(shard, progressAt, sources);
        url = sources.bestFirst(shard).getFirst();
        continue;
      }
      for (BackupEntry entry : entries) {
        if (!entry.batches().isEmpty()) {
          file.add(entry);
        }
      }
      done += entries.size();
      progressAt = Instant.now();
    }
    return done;
  }

  private void waitFor(int shard, Instant progressAt, ShardSources sources)
      throws InterruptedException {
    if (Instant.now().isAfter(progressAt.plus(timeout))) {
      throw new SetupException("two homes of shard " + shard + " do not answer for it");
    }
    Thread.sleep(500);
    sources.locate();
  }
}
