package org.quillhouse.node.access;

import java.security.SecureRandom;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.api.TextRenderer;
import org.quillhouse.node.archive.ArchivedStories;
import org.quillhouse.node.config.TextHash;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.http.Feature;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.MeterSink;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.ledger.StatementStore;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.node.access.AccessList;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.access.ListProposal;
import org.quillhouse.sync.node.access.LostList;
import org.quillhouse.sync.node.access.UserAction;
import org.quillhouse.sync.node.cluster.ShardStatus;
import org.quillhouse.sync.node.feature.ClusterView;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.sync.node.feature.StoryReads;
import org.quillhouse.text.history.History;

/// The lists' part of `quillhouse confirm`: which stories wait, what is proposed for each, and
/// putting that in force (R21).
public final class ListConfirmationRoutes implements Feature {
  public static final String WAITING = "/api/desk/waiting-lists";
  public static final String PROPOSALS = "/api/desk/list-proposals";
  public static final String CONFIRMATIONS = "/api/desk/list-confirmations";

  /// In one request. They are all worked on at once, so it takes as long as the slowest.
  public static final int MAX_STORIES = 32;

  /// What one node's disk shows.
  ///
  /// @param shards how many the cluster has
  /// @param vouchedFor the shards in which the node is in sync
  public record OnDisk(int shards, List<Integer> vouchedFor, List<String> stories) {}

  /// @param tags for each story, that of the proposal to put in force, or "" to be shown one
  /// @param ignoredUsers whose claims are taken for lies
  public record Asked(Map<String, String> tags, Set<String> ignoredUsers) {}

  /// What is proposed for one story.
  ///
  /// @param list null if the story is to be open to all staff
  /// @param claimants those whose unproven lists it goes by, or ignores
  /// @param tag changes with anything that the proposal depends on
  public record Shown(
      String story,
      boolean isClosed,
      @Nullable AccessList list,
      AccessList lostGrants,
      AccessList takenBack,
      List<String> claimants,
      String tag) {}

  /// A story of which nothing waits is in neither part.
  ///
  /// @param done the proposals that were made, or put in force
  /// @param failures the reason for each story that could not be dealt with
  public record Outcome(List<Shown> done, Map<String, String> failures) {}

  private interface StoryWork {
    Optional<Shown> on(String story) throws InterruptedException, CoreBusyException;
  }

  private final CoreLoop core;
  private final ClusterView node;
  private final StoryReads reads;
  private final StatementStore statements;
  private final AccessLists lists;
  private final WaitingLists waiting;
  private final ArchivedStories archived;
  private final SecureRandom random = new SecureRandom();

  public ListConfirmationRoutes(
      CoreLoop core,
      ClusterView node,
      StoryReads reads,
      StatementStore statements,
      AccessLists lists,
      WaitingLists waiting,
      ArchivedStories archived) {
    this.core = core;
    this.node = node;
    this.reads = reads;
    this.statements = statements;
    this.lists = lists;
    this.waiting = waiting;
    this.archived = archived;
  }

  @Override
  public List<Route> routes() {
    var batches = new ConcurrencyLimit(8);
    return List.of(
        Route.get(WAITING, UserAction.ADMINISTER, _ -> onDisk()),
        Route.query(PROPOSALS, UserAction.ADMINISTER, batches.serving(this::show)),
        Route.post(CONFIRMATIONS, UserAction.ADMINISTER, batches.serving(this::confirm)));
  }

  @Override
  public void addMeters(MeterSink meters) {
    meters.add(
        "lists_waiting",
        "Stories on this node's disk whose access lists wait for `quillhouse confirm`",
        waiting::count);
  }

  @Override
  public Optional<String> awaitsConfirm() {
    int count = waiting.count();
    return count == 0
        ? Optional.empty()
        : Optional.of(
            "%s on one set of homes. Until then members cannot use %s."
                .formatted(
                    count == 1
                        ? "The access list of 1 story"
                        : "The access lists of " + count + " stories",
                    count == 1 ? "it" : "them"));
  }

  private ApiResponse onDisk() throws InterruptedException, CoreBusyException {
    // First, so that the disk has all of those shards by the time that it is read.
    List<Integer> vouchedFor =
        core.ask(node::shards).stream()
            .filter(ShardStatus::vouches)
            .map(it -> it.placement().shard())
            .toList();
    return ApiResponse.json(new OnDisk(node.sharding().count(), vouchedFor, waiting.now()));
  }

  private ApiResponse show(ApiRequest request) throws InterruptedException {
    Asked asked = askedIn(request);
    return forEach(asked, story -> propose(request, story, asked).map(it -> shown(story, it)));
  }

  private ApiResponse confirm(ApiRequest request) throws InterruptedException {
    Asked asked = askedIn(request);
    return forEach(asked, story -> putInForce(request, story, asked));
  }

  private Optional<Shown> putInForce(ApiRequest request, String story, Asked asked)
      throws InterruptedException, CoreBusyException {
    Optional<ListProposal> proposal = propose(request, story, asked);
    if (proposal.isEmpty()) {
      return Optional.empty();
    }
    Shown shown = shown(story, proposal.get());
    request.checkTokenAgain().run();
    if (archived.isFrozen(story)) {
      throw HttpProblem.notNow("It is being archived.");
    }
    AccessRecord record =
        proposal.get().record(random.nextLong(), request.user(), core.epochMillis());
    if (!shown.tag().equals(asked.tags().get(story))
        || !lists.replace(story, proposal.get().access(), record)) {
      throw new HttpProblem(412, "Its lists have changed since they were shown.");
    }
    return Optional.of(shown);
  }

  /// The story and the copy of its records are first given what only the other has. Otherwise one
  /// of them could stay closed by a record that the other shows to be replaced.
  private Optional<ListProposal> propose(ApiRequest request, String story, Asked asked)
      throws InterruptedException, CoreBusyException {
    if (archived.successorOf(story) != null) {
      return Optional.empty();
    }
    ReadResult<History> read = core.await(it -> reads.readHistoryFor(request.user(), story, it));
    List<AccessRecord> inStory =
        AccessRecord.allIn(TextRenderer.contentOf(read).orElseGet(History::new));
    List<AccessRecord> copied =
        statements.read(AccessRecord.copiesOf(story)).stream().map(AccessRecord::in).toList();
    var records = new LinkedHashSet<>(inStory);
    records.addAll(copied);
    for (AccessRecord record : records) {
      if (!inStory.contains(record)) {
        lists.add(story, record);
      } else if (!copied.contains(record)) {
        lists.copy(story, record);
      }
    }
    // After the records, since a note is saved before the records that it tells of.
    List<LostList> notes = LostList.allIn(statements.read(LostList.notesOf(story)));
    return ListProposal.of(
        story, records, notes, lists.lastLossOf(story), asked.ignoredUsers()::contains);
  }

  private static Shown shown(String story, ListProposal proposal) {
    AccessRecord record = proposal.record(0, "", 0);
    return new Shown(
        story,
        proposal.access().isClosed(),
        proposal.lists().isEmpty() ? null : proposal.lists().getFirst(),
        proposal.lostGrants(),
        proposal.takenBack(),
        proposal.claims().stream().map(LostList::by).distinct().sorted().toList(),
        TextHash.sha256(record.statement()));
  }

  private static Asked askedIn(ApiRequest request) {
    Asked asked = request.json(Asked.class);
    if (asked.tags() == null
        || asked.ignoredUsers() == null
        || asked.tags().size() > MAX_STORIES
        || !asked.tags().keySet().stream().allMatch(Names::isValid)) {
      throw HttpProblem.badRequest(
          "Give `ignoredUsers`, and `tags` for at most " + MAX_STORIES + " stories' ids.");
    }
    return asked;
  }

  private static ApiResponse forEach(Asked asked, StoryWork work) throws InterruptedException {
    var done = new ConcurrentLinkedQueue<Shown>();
    var failures = new ConcurrentSkipListMap<String, String>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (String story : asked.tags().keySet()) {
        threads.execute(() -> {
          // A fault of any other kind leaves this in place, so it never passes for a success.
          failures.put(story, "The node could not deal with it.");
          try {
            work.on(story).ifPresent(done::add);
            failures.remove(story);
          } catch (HttpProblem problem) {
            failures.put(story, String.valueOf(problem.getMessage()));
          } catch (CoreBusyException | InterruptedException _) {
            failures.put(story, "The node is too busy.");
          }
        });
      }
    }
    return ApiResponse.json(new Outcome(List.copyOf(done), failures));
  }
}
