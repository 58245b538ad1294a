package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.quillhouse.sync.UserRole;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.access.AccessLevel;
import org.quillhouse.sync.node.access.AccessList;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.access.ListProposal;
import org.quillhouse.sync.node.access.LostList;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.node.env.Authenticator;
import org.quillhouse.sync.node.env.LossStamp;
import org.quillhouse.sync.node.feature.StatementLog;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.history.History;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;

/// One story on a simulated cluster, with what an admin can do to it: set its list, back it up,
/// lose it and confirm it. Each step returns once the cluster has come to rest.
final class RestrictedScene {
  /// Longer than a denied laptop waits before it asks again, and than a return takes.
  private static final int SETTLE_MILLIS = 8_000;

  enum Loss {
    RESTORE,
    RESTORE_WITHOUT_KEYS,
    REBUILD
  }

  final UncheckedCluster cluster;
  final String story;

  RestrictedScene(String story, long seed) {
    this.story = story;
    cluster = new UncheckedCluster(3, 64 << 20, seed);
  }

  Laptop laptop(String user) {
    return cluster.laptop(user, cluster.servers.get(cluster.random.nextInt(3)), false);
  }

  /// It has the story open, and stays connected.
  Laptop laptopThatWrote(String user, String text) {
    Laptop laptop = laptop(user);
    OpenStory open = laptop.open(story);
    if (!text.isEmpty()) {
      open.insert(0, text);
    }
    cluster.pass(1_000);
    return laptop;
  }

  /// An altered laptop, which is offline and says that it has `record`.
  Laptop laptopThatMadeUp(String user, AccessRecord record) {
    Laptop laptop = laptop(user);
    laptop.machine.offline();
    laptop.open(story).replica().apply(record.asEdit());
    return laptop;
  }

  void settle() {
    cluster.pass(SETTLE_MILLIS);
  }

  void connect(Laptop laptop) {
    laptop.machine.online();
    settle();
  }

  /// With no users, opens the story.
  AccessRecord share(Map<String, AccessLevel> users) {
    return add(access().next(cluster.random.nextLong(), "admin", 0, listsOf(users)));
  }

  static List<AccessList> listsOf(Map<String, AccessLevel> users) {
    return users.isEmpty() ? List.of() : List.of(new AccessList(users, Map.of()));
  }

  Optional<ListProposal> proposal(String... ignored) {
    List<LostList> notes =
        LostList.allIn(StatementLog.statementsIn(saved(LostList.notesOf(story))));
    return ListProposal.of(
        story, AccessRecord.allIn(saved(story)), notes, loss(), Set.of(ignored)::contains);
  }

  /// Says whether anything waited.
  boolean confirm(String... ignored) {
    Optional<ListProposal> proposal = proposal(ignored);
    proposal.ifPresent(it -> add(it.record(cluster.random.nextLong(), "admin", 0)));
    return proposal.isPresent();
  }

  private AccessRecord add(AccessRecord record) {
    var answers = new ArrayList<Boolean>();
    node().statements().add(story, record.asEdit(), answers::add);
    settle();
    assertThat(answers).containsExactly(true);
    return record;
  }

  Map<String, List<byte[]>> backup() {
    var backup = new HashMap<String, List<byte[]>>();
    List.of(story, LostList.notesOf(story)).forEach(it -> backup.put(it, cluster.savedBatches(it)));
    return backup;
  }

  /// Leaves only what `backup` has.
  void lose(Loss loss, Map<String, List<byte[]>> backup, Laptop... toDisconnect) {
    cluster.pass(1_000);
    List.of(toDisconnect).forEach(it -> it.machine.offline());
    switch (loss) {
      case RESTORE -> cluster.restore(backup, true);
      case RESTORE_WITHOUT_KEYS -> cluster.restore(backup, false);
      case REBUILD -> cluster.rebuild(backup);
    }
    cluster.pass(3_000);
  }

  String text() {
    return TextSnapshot.of(saved(story)).text();
  }

  Stream<String> authors() {
    return saved(story).version().stream().map(it -> it.getKey().user());
  }

  StoryAccess access() {
    return StoryAccess.in(story, saved(story), loss());
  }

  AccessLevel levelOf(String user) {
    return access().levelOf(passOf(user));
  }

  static Authenticator.Pass passOf(String user) {
    return new Authenticator.Pass(user, UserRole.EDITOR, 0);
  }

  private LossStamp loss() {
    return node().reads().lastLossOf(story);
  }

  private History saved(String id) {
    return History.of(cluster.savedBatches(id));
  }

  private Node node() {
    return cluster.servers.getFirst().node;
  }
}
