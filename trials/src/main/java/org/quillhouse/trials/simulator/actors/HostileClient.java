package org.quillhouse.trials.simulator.actors;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.Formats;
import org.quillhouse.sync.Receiver;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Side;
import org.quillhouse.text.history.Version;
import org.quillhouse.trials.simulator.oracle.ReferenceText;
import org.quillhouse.trials.simulator.world.EventQueue;
import org.quillhouse.trials.simulator.world.SeededRandom;
import org.quillhouse.trials.simulator.world.SimProcess;
import org.quillhouse.trials.simulator.world.SimSocket;

/// An attacker with a valid token, who writes protocol messages by hand. It equivocates, floods
/// nodes with edits that must be held, offers costly edits, and subscribes without reading.
public final class HostileClient {
  private static final int SUBSCRIPTION_ID = 1;

  private final World world;
  private final SeededRandom random;
  private final List<SimProcess> processes = new ArrayList<>();
  private final List<SimProcess> equivocators = new ArrayList<>();

  public HostileClient(World world) {
    this.world = world;
    this.random = world.random.fork();
  }

  /// Gives the same ids other contents at each of `servers`, after a beginning that they share.
  public void equivocate(String story, List<SimServer> servers) {
    var author = new Author(ReferenceText.EQUIVOCATOR + random.nextInt(2), random.nextLong());
    var conflictingEdits =
        new ConflictingEdits(
            author, world.oracle.reference(story).anyPublishedCharacter(random), random);
    int spreadMicros = random.scaled(10, 300_000);
    for (SimServer server : servers) {
      List<Edit> steps =
          conflictingEdits.draw().stream()
              .flatMap(edit -> ReferenceText.stepsOf(edit).stream())
              .toList();
      int cut = random.nextInt(steps.size());
      SimProcess process = newProcess();
      equivocators.add(process);
      Connection connection = open(process, server, author.user(), story);
      long atMicros = 100 * EventQueue.MILLI + random.nextInt(spreadMicros);
      if (cut > 0) {
        world.time.after(atMicros, () -> offer(connection, steps.subList(0, cut)));
      }
      world.time.after(
          atMicros + random.nextInt(spreadMicros),
          () -> offer(connection, steps.subList(cut, steps.size())));
    }
  }

  /// Gives `author`'s first steps this content at one server.
  public void equivocate(String story, SimServer server, Author author, String text) {
    var edit = new Edit.Insert(author, 0, new CausalStamp(0, List.of()), null, Side.RIGHT, text);
    SimProcess process = newProcess();
    equivocators.add(process);
    offer(open(process, server, author.user(), story), List.of(edit));
  }

  /// Sends each of `servers` a transaction in two offers. They begin alike, and then one differs
  /// from another, or stops short, or begins a second transaction inside the first.
  public void equivocateInTransaction(String story, List<SimServer> servers) {
    var author = new Author(ReferenceText.EQUIVOCATOR + random.nextInt(2), random.nextLong());
    var first =
        new Edit.Insert(author, 0, new CausalStamp(0, List.of(), 5), null, Side.RIGHT, "==");
    int spreadMicros = random.scaled(10, 300_000);
    for (SimServer server : servers) {
      String text = String.valueOf((char) ('A' + random.nextInt(3))).repeat(random.nextInt(2, 6));
      CausalStamp nested =
          random.oneIn(6) ? new CausalStamp(0, List.of(), random.nextInt(2, 9)) : null;
      var rest = new Edit.Insert(author, 2, nested, new Id(author, 1), Side.RIGHT, text);
      SimProcess process = newProcess();
      equivocators.add(process);
      Connection connection = open(process, server, author.user(), story);
      long atMicros = 100 * EventQueue.MILLI + random.nextInt(spreadMicros);
      world.time.after(atMicros, () -> offer(connection, List.of(first)));
      world.time.after(
          atMicros + random.nextInt(spreadMicros), () -> offer(connection, List.of(rest)));
    }
  }

  /// Sends far more than may be held of edits whose references never come.
  public void flood(String story, SimServer server) {
    var nobody = new Id(new Author("nobody", 0), 0);
    String text = "x".repeat(15_000);
    for (int connections = random.scaled(1, 12); connections > 0; connections--) {
      var author = new Author("flooder" + random.nextInt(1000), random.nextLong());
      Connection connection = open(newProcess(), server, author.user(), story);
      server.floods++;
      for (int sent = 0, offers = random.scaled(1, 30); sent < offers; sent++) {
        int first = sent * 50;
        offer(
            connection,
            IntStream.range(first, first + 50)
                .<Edit>mapToObj(
                    i -> new Edit.Insert(author, i * text.length(), null, nobody, Side.RIGHT, text))
                .toList());
      }
    }
  }

  /// Offers valid edits that cost far more than their bytes to all of `servers` at once: the same
  /// letters deleted again and again, or more authors than one user may have.
  public void offerCostlyEdits(String story, List<SimServer> servers) {
    String user = ReferenceText.EQUIVOCATOR + "-wasteful";
    boolean byAuthors = random.oneIn(4);
    for (SimServer server : servers) {
      var edits = new ArrayList<Edit>();
      for (int count = byAuthors ? world.shape.authorsPerStory() / 2 : 1; count > 0; count--) {
        var author = new Author(user, random.nextLong());
        String text = byAuthors ? "w" : "w".repeat(random.scaled(1, 300));
        edits.add(new Edit.Insert(author, 0, null, null, Side.RIGHT, text));
        for (int more = byAuthors ? 0 : random.scaled(1, 20); more > 0; more--) {
          int from = random.nextInt(text.length());
          var target = new IdRange(author, from, random.nextInt(from, text.length()) + 1);
          edits.add(
              new Edit.Delete(author, edits.getLast().end(), null, target, random.nextBoolean()));
        }
        if (!byAuthors) {
          edits.add(
              new Edit.Insert(
                  author, edits.getLast().end(), null, new Id(author, 0), Side.LEFT, "🙂"));
        }
      }
      SimProcess process = newProcess();
      equivocators.add(process);
      offer(open(process, server, user, story), edits);
    }
  }

  /// Asks for a story many times over, and for more of each, and never reads a byte.
  public void neverRead(String story, SimServer server) {
    SimProcess process = newProcess();
    Connection connection = open(process, server, "deaf", story);
    for (int subscriptionId = SUBSCRIPTION_ID + random.scaled(1, 12);
        subscriptionId > SUBSCRIPTION_ID;
        subscriptionId--) {
      connection.send(RequestCodec.encode(new Request.Open(subscriptionId, story, Version.EMPTY)));
      for (int more = 0; more < 8; more++) {
        byte[] message = RequestCodec.encode(new Request.More(subscriptionId));
        world.time.after(more * 100L * EventQueue.MILLI, () -> connection.send(message));
      }
    }
    process.pause();
  }

  /// Resets the equivocators' connections. An offer left in a stalled one could arrive during the
  /// final checks, which assume that nobody types.
  public void stopEquivocating() {
    for (SimProcess process : equivocators) {
      List.copyOf(process.host.sockets).forEach(SimSocket::reset);
      end(process);
    }
  }

  public void leave() {
    processes.forEach(HostileClient::end);
  }

  private static void end(SimProcess process) {
    process.end();
    process.host.onDeath(false);
  }

  private SimProcess newProcess() {
    var process = new SimProcess(world.newLaptop("hostile" + processes.size()), world.time, random);
    processes.add(process);
    return process;
  }

  private Connection open(SimProcess process, SimServer server, String user, String story) {
    Connection connection =
        world
            .network
            .networkOf(process)
            .dial(
                server.member.url(),
                new Receiver() {
                  @Override
                  public void onMessage(byte[] message) {}

                  @Override
                  public void onClosed() {}
                });
    connection.send(RequestCodec.encode(new Request.Hello(Formats.PROTOCOL, user)));
    connection.send(RequestCodec.encode(new Request.Open(SUBSCRIPTION_ID, story, Version.EMPTY)));
    return connection;
  }

  private static void offer(Connection connection, List<Edit> edits) {
    connection.send(
        RequestCodec.encode(new Request.Offer(SUBSCRIPTION_ID, true, Batch.pack(edits))));
  }
}
