package org.quillhouse.node.backup;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.http.Feature;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.LongBody;
import org.quillhouse.node.http.MeterSink;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.sync.Formats;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.Backups;
import org.quillhouse.sync.node.access.UserAction;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.replica.HeldEdits;
import org.quillhouse.sync.protocol.ClusterReply.StoryDigest;
import org.quillhouse.text.codec.MalformedException;

/// What `quillhouse backup` asks of a node. Three of its requests are served at a time.
public final class BackupRoutes implements Feature {
  /// With the numbers of some shards after it, as in `4-7-9`, gives one [Listing] of them all.
  /// After a rebuild it answers 503 until the feed is repaired, since no restored cluster would do
  /// that. The repair itself asks with `?unrepaired=true`.
  public static final String SHARDS = "/api/backup/shards/";

  /// Takes a list of [Wanted]. Gives the backup format in four bytes, and then a [BackupEntry] in
  /// that format for each of the first few. Only `?dated=true` gets a format that has times. With
  /// `small=true`, one of over 128 KiB is [BackupEntry#withheld].
  public static final String STORIES = "/api/backup/stories";

  private static final String CONTENT_TYPE = "application/octet-stream";
  private static final int SLICE_BYTES = 256 << 10;
  private static final int SMALL_BYTES = 128 << 10;
  private static final int FULL_BYTES = 2 << 20;
  private static final long FULL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /// A [Backups.Inventory] of several shards.
  ///
  /// @param placement the sum of their placements' fingerprints
  /// @param rebuild the latest of the [Rebuilds]
  public record Listing(long placement, List<StoryDigest> stories, long rebuild) {
    public Listing startingWith(String prefix) {
      return new Listing(
          placement,
          stories.stream().filter(it -> it.story().startsWith(prefix)).toList(),
          rebuild);
    }
  }

  /// A story to send.
  ///
  /// @param digest null unless two homes' inventories agree on it
  /// @param after the caller's [HeldEdits] in base64, if it wants only the later edits
  public record Wanted(String story, @Nullable Long digest, @Nullable String after) {
    public Wanted(String story, @Nullable Long digest) {
      this(story, digest, null);
    }
  }

  private final CoreLoop core;
  private final Shards sharding;
  private final HeapBudget heap;
  private final Backups backups;
  private final Rebuilds rebuilds;
  private final UnaryOperator<BackupEntry> erasure;
  private final ConcurrencyLimit concurrencyLimit = new ConcurrencyLimit(6);

  /// @param erasure gives what purges leave of a story, which in memory may be from before one
  public BackupRoutes(
      CoreLoop core,
      Backups backups,
      Shards sharding,
      HeapBudget heap,
      Rebuilds rebuilds,
      UnaryOperator<BackupEntry> erasure) {
    this.erasure = erasure;
    this.core = core;
    this.sharding = sharding;
    this.heap = heap;
    this.backups = backups;
    this.rebuilds = rebuilds;
  }

  @Override
  public List<Route> routes() {
    return List.of(
        Route.get(
            SHARDS + "{shards}", UserAction.ADMINISTER, concurrencyLimit.serving(this::inventory)),
        Route.query(STORIES, UserAction.ADMINISTER, concurrencyLimit.serving(this::entries)));
  }

  @Override
  public void addMeters(MeterSink meters) {
    meters.add(
        "backup_requests", "Parts of a backup, under way or waiting", concurrencyLimit::inFlight);
  }

  private ApiResponse inventory(ApiRequest request) throws InterruptedException, CoreBusyException {
    long rebuild = rebuilds.latest();
    if (request.query().getOrDefault("unrepaired", List.of()).contains("true")) {
      // The wire is closed until the repair has listed every shard.
      return list(request, rebuild, /* isUrgent= */ true);
    }
    requireRepaired(rebuilds, rebuild);
    ApiResponse inventory = list(request, rebuild, /* isUrgent= */ false);
    rebuilds.checkRepairedAfter(rebuild);
    return inventory;
  }

  static void requireRepaired(Rebuilds rebuilds, long rebuild) {
    rebuilds.checkRepairedAfter(rebuild);
    if (!rebuilds.leftOut().isEmpty()) {
      throw HttpProblem.notNow("A story's sign-offs are still to be checked against the feed.");
    }
  }

  private ApiResponse list(ApiRequest request, long rebuild, boolean isUrgent)
      throws InterruptedException, CoreBusyException {
    String prefix = request.query().getOrDefault("prefix", List.of("")).getFirst();
    long placements = 0;
    var stories = new ArrayList<StoryDigest>();
    List<Integer> shards = shardsIn(request.name("shards"));
    int step = isUrgent || !prefix.isEmpty() ? shards.size() : 1;
    for (int from = 0; from < shards.size(); from += step) {
      List<Integer> some = shards.subList(from, Math.min(from + step, shards.size()));
      for (Optional<Backups.Inventory> answer : inventoriesOf(some, isUrgent ? "" : prefix)) {
        Backups.Inventory one =
            answer.orElseThrow(() -> HttpProblem.notNow("This node is not in sync for the shard."));
        placements += one.placement();
        one.stories().stream().filter(it -> it.story().startsWith(prefix)).forEach(stories::add);
      }
    }
    return ApiResponse.json(new Listing(placements, stories, rebuild));
  }

  private List<Optional<Backups.Inventory>> inventoriesOf(List<Integer> shards, String prefix)
      throws InterruptedException, CoreBusyException {
    var answers = new ArrayList<Optional<Backups.Inventory>>();
    return core.await(asker -> {
      for (int shard : shards) {
        backups.list(
            shard,
            prefix,
            answer -> {
              answers.add(answer);
              if (answers.size() == shards.size()) {
                asker.accept(answers);
              }
            });
      }
    });
  }

  private List<Integer> shardsIn(String spelled) {
    List<String> numbers = List.of(spelled.split("-", -1));
    if (!numbers.stream()
        .allMatch(it -> it.matches("[0-9]{1,4}") && sharding.contains(Integer.parseInt(it)))) {
      throw HttpProblem.badRequest("Shards are numbered from 0 to " + (sharding.count() - 1) + ".");
    }
    return numbers.stream().map(Integer::valueOf).toList();
  }

  private ApiResponse entries(ApiRequest request) throws InterruptedException, CoreBusyException {
    boolean isDated = request.query().getOrDefault("dated", List.of()).contains("true");
    int format = isDated ? Formats.BACKUP.newest() : BackupEntry.UNDATED;
    boolean onlySmall = request.query().getOrDefault("small", List.of()).contains("true");
    var entries = new ArrayList<BackupEntry>();
    long bytes = 0;
    long startNanos = System.nanoTime();
    List<Backups.Wish> wishes =
        Arrays.stream(request.json(Wanted[].class)).map(BackupRoutes::wishOf).toList();
    List<Optional<Backups.Copy>> agreed =
        core.await(asker -> backups.readAgreed(wishes, FULL_BYTES, asker));
    for (Optional<Backups.Copy> copy : agreed) {
      Backups.Wish wish = wishes.get(entries.size());
      try {
        entries.add(
            erasure.apply(copy.isPresent() ? entryOf(wish.story(), copy.get()) : savedEntry(wish)));
      } catch (HttpProblem problem) {
        if (entries.isEmpty()) {
          throw problem;
        }
        // It will be the first of the next request, and so the caller learns which story it is.
        break;
      }
      if (onlySmall && entries.getLast().batchBytes() > SMALL_BYTES) {
        entries.add(BackupEntry.withheld(entries.removeLast().story()));
      }
      bytes += entries.getLast().sizeBytes(format);
      if (bytes >= FULL_BYTES || System.nanoTime() - startNanos >= FULL_NANOS) {
        break;
      }
    }
    // The batches and the answer.
    if (!heap.tryBorrow(2 * bytes)) {
      throw HttpProblem.notNow("This node is short of memory.");
    }
    try {
      byte[] heading = ByteBuffer.allocate(Integer.BYTES).putInt(format).array();
      byte[] body = BackupEntry.join(heading, entries, format);
      return body.length <= LongBody.MAX_WHOLE_BYTES
          ? ApiResponse.of(CONTENT_TYPE, body)
          : ApiResponse.of(CONTENT_TYPE, longBodyOf(body));
    } finally {
      heap.giveBack(2 * bytes);
    }
  }

  private LongBody longBodyOf(byte[] body) {
    return new LongBody(
        body.length,
        () ->
            IntStream.iterate(0, at -> at < body.length, at -> at + SLICE_BYTES)
                .mapToObj(
                    at -> Arrays.copyOfRange(body, at, Math.min(body.length, at + SLICE_BYTES)))
                .iterator(),
        () ->
            heap.tryBorrow(body.length)
                ? Optional.of(() -> heap.giveBack(body.length))
                : Optional.empty());
  }

  private static Backups.Wish wishOf(@Nullable Wanted wanted) {
    if (wanted == null
        || wanted.story() == null
        || !(Names.isValid(wanted.story()) || Names.isInternal(wanted.story()))) {
      throw HttpProblem.badRequest("An id is " + Names.RULE + ".");
    }
    try {
      return new Backups.Wish(
          wanted.story(),
          Objects.requireNonNullElse(wanted.digest(), 0L),
          wanted.after() == null
              ? HeldEdits.NONE
              : HeldEdits.decode(Base64.getDecoder().decode(wanted.after())));
    } catch (MalformedException | IllegalArgumentException _) {
      throw HttpProblem.badRequest("`after` is not a version.");
    }
  }

  private static BackupEntry entryOf(String story, Backups.Copy copy) {
    return new BackupEntry(
        story,
        copy.batches(),
        copy.time(),
        BackupEntry.fingerprintOf(story, copy.digest()),
        copy.continues());
  }

  private BackupEntry savedEntry(Backups.Wish wish) throws InterruptedException, CoreBusyException {
    String story = wish.story();
    ReadResult<Backups.Copy> result = core.await(asker -> backups.readSaved(wish, asker));
    return switch (result) {
      case ReadResult.Found<Backups.Copy> found -> entryOf(story, found.content());
      case ReadResult.NoSuchStory<Backups.Copy> _ -> new BackupEntry(story, List.of());
      case ReadResult.NotNow<Backups.Copy> _ ->
          throw HttpProblem.notNow("This node cannot be sure of " + story + ".");
    };
  }
}
