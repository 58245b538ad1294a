package org.quillhouse.sync.laptop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.quillhouse.sync.ClusterIdentity;
import org.quillhouse.sync.UserRole;
import org.quillhouse.sync.laptop.LaptopFixture.Call;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.AuthorTable;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.ApplyResult;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Transactions;
import org.quillhouse.text.history.Version;

/// Real laptops, and a stand-in for a cluster whose one story can be put back to a backup. It
/// issues no receipts.
final class RestoredCluster {
  private static final String STORY = "verdict";

  private final List<Person> people = new ArrayList<>();
  private Replica saved = new Replica();
  private byte[] backup = saved.snapshot();
  private ClusterIdentity identity = new ClusterIdentity(1, 1);
  private int scripts;
  boolean isCatchingUpStalled;

  /// Where laptops that start from now on are told to dial.
  String address = "a1";

  /// One laptop, whose screen follows its watcher's events and its own edits.
  final class Person {
    final LaptopFixture fixture = new LaptopFixture(100 + people.size());
    final StringBuilder screen = new StringBuilder();
    private final String user;
    private final Map<Call, Session> sessions = new HashMap<>();
    String token = "token";
    LaptopMachine laptop;
    OpenStory story;

    private Person(String user) {
      this.user = user;
      laptop = start();
      story = open();
    }

    void type(int at, String text) {
      story.insert(at, text);
      screen.insert(at, text);
    }

    void typeAfter(String before, String text) {
      assertThat(screen.toString()).contains(before);
      type(screen.indexOf(before) + before.length(), text);
      pass(20);
    }

    /// It starts again offline.
    void cutPower() {
      cutPowerAndOpenNothing();
      story = open();
    }

    void cutPowerAndOpenNothing() {
      fixture.cutPower();
      laptop = start();
    }

    private LaptopMachine start() {
      return fixture.start(
          new LaptopSettings(
              user, token, List.of(address), true, true, 500, Protocol.OFFER_WEIGHT));
    }

    /// Opens the story while online.
    void reopen() {
      laptop.open(STORY, opened -> story = show(opened), failure -> fail(failure));
      pass(100);
    }

    private OpenStory open() {
      return show(fixture.open(laptop, STORY));
    }

    private OpenStory show(OpenStory opened) {
      screen.replace(0, screen.length(), opened.replica().text());
      opened.watch((at, deleted, inserted) -> screen.replace(at, at + deleted, inserted));
      return opened;
    }

    private void serve() {
      fixture.pass(5);
      for (Call call : List.copyOf(fixture.calls)) {
        if (!call.closed) {
          sessions.computeIfAbsent(call, _ -> new Session(user, call)).serve();
        }
      }
    }
  }

  /// A laptop that is online, and has the story open.
  Person arrive(String user) {
    var person = new Person(user);
    people.add(person);
    person.laptop.online();
    pass(50);
    return person;
  }

  /// An edit by somebody who has no laptop.
  void script(int at, String text) {
    saved.insert(new Author("robot", ++scripts), at, text, 0);
    pass(20);
  }

  void backUp() {
    backup = saved.snapshot();
  }

  /// Every laptop is offline afterwards.
  void restore() {
    replaceCluster(1);
    saved = Replica.load(List.of(backup));
  }

  /// Puts an empty cluster at the same address. Every laptop is offline afterwards.
  void replaceCluster(long firstClusterId) {
    people.forEach(person -> person.laptop.offline());
    pass(6_000);
    identity = new ClusterIdentity(identity.issuer() + 1, firstClusterId);
    saved = new Replica();
  }

  /// The operator gives the cluster another `desk.id`.
  void renameCluster(long firstClusterId) {
    people.forEach(person -> person.laptop.offline());
    pass(100);
    identity = new ClusterIdentity(identity.issuer(), firstClusterId);
  }

  void pass(int millis) {
    for (int passed = 0; passed < millis; passed += 5) {
      people.forEach(Person::serve);
    }
  }

  Replica saved() {
    return saved;
  }

  /// Gives these laptops time, and checks that they end with the cluster's edits and no others.
  String agreedText(Person... online) {
    for (Person person : online) {
      person.laptop.online();
    }
    pass(15_000);
    for (Person person : online) {
      assertThat(person.story.unsaved()).isZero();
      assertThat(person.story.isLive()).isTrue();
      assertThat(person.story.replica().history().version()).isEqualTo(saved.history().version());
      assertThat(person.screen)
          .hasToString(saved.text())
          .hasToString(person.story.replica().text());
    }
    return saved.text();
  }

  /// A node's end of one connection.
  private final class Session {
    private final String user;
    private final Call call;
    private final List<Edit> held = new ArrayList<>();
    private final Map<Author, Integer> verified = new HashMap<>();
    private AuthorTable offerTable = new AuthorTable();
    private AuthorTable editsTable = new AuthorTable();
    private Version has = Version.EMPTY;
    private List<Long> tried = List.of();
    private int subscription;
    private int read;

    Session(String user, Call call) {
      this.user = user;
      this.call = call;
      call.say(new Reply.Welcome(1, "a1", user, UserRole.REPORTER, List.of(), identity));
    }

    void serve() {
      call.say(new Reply.Pong(0));
      for (int end = call.heard.size(); read < end && !call.closed; ) {
        switch (call.heard.get(read++)) {
          case Request.Ping(long id) -> call.say(new Reply.Pong(id));
          case Request.Open open when !isCatchingUpStalled -> onOpen(open);
          case Request.Close _ -> {
            held.clear();
            subscription = 0;
          }
          case Request.Offer(_, boolean standalone, byte[] batch) ->
              held.addAll(
                  Batch.decode(batch, standalone ? new AuthorTable() : offerTable, 1 << 20));
          default -> {}
        }
      }
      if (subscription != 0 && !call.closed) {
        // Trying is slow, and only these two can change the outcome.
        List<Long> state = List.of((long) read, saved.history().steps());
        if (!state.equals(tried) && admit()) {
          acknowledge();
        }
        tried = state;
        List<Edit> edits = news();
        if (!edits.isEmpty()) {
          call.say(new Reply.Edits(subscription, Batch.encode(edits, editsTable), List.of()));
        }
      }
    }

    private void onOpen(Request.Open open) {
      subscription = open.subscriptionId();
      offerTable = new AuthorTable();
      editsTable = new AuthorTable();
      has = open.version();
      verified.clear();
      verified.putAll(has.counts());
      List<Id> lacked =
          has.stream()
              .filter(it -> saved.history().count(it.getKey()) < it.getValue())
              .map(it -> new Id(it.getKey(), saved.history().count(it.getKey())))
              .toList();
      acknowledge();
      List<Edit> edits = news();
      if (!edits.isEmpty()) {
        call.say(new Reply.Chunk(subscription, 0, false, Batch.pack(edits), List.of()));
      }
      if (!lacked.isEmpty()) {
        call.say(new Reply.Lacks(subscription, lacked));
      }
      call.say(new Reply.Live(subscription, List.of()));
    }

    private List<Edit> news() {
      List<Edit> edits = saved.history().lacking(has, Integer.MAX_VALUE);
      has = saved.history().version();
      return edits;
    }

    /// Takes whole transactions, and returns whether it took any.
    private boolean admit() {
      boolean any = false;
      for (int from = 0, to; from < held.size(); from = to) {
        to = Transactions.endIndex(held, from);
        List<Edit> parts = held.subList(from, to);
        Replica trial = Replica.load(List.of(saved.snapshot()));
        if (parts.stream().map(trial::apply).noneMatch(ApplyResult.Missing.class::isInstance)) {
          parts.forEach(saved::apply);
          verified.merge(parts.getLast().author(), parts.getLast().end(), Math::max);
          parts.clear();
          to = 0;
          any = true;
        }
      }
      return any;
    }

    private void acknowledge() {
      call.say(
          new Reply.Saved(
              subscription,
              saved.history().authorsOf(user).stream()
                  .map(by ->
                      new Reply.Ack(
                          by.nonce(),
                          Math.min(saved.history().count(by), verified.getOrDefault(by, 0))))
                  .toList()));
    }
  }
}
