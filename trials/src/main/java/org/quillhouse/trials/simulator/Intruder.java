package org.quillhouse.trials.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.Receiver;
import org.quillhouse.sync.wire.Request;
import org.quillhouse.sync.wire.Requests;
import org.quillhouse.sync.wire.Wire;
import org.quillhouse.text.Author;
import org.quillhouse.text.Batch;
import org.quillhouse.text.Edit;
import org.quillhouse.text.Id;
import org.quillhouse.text.IdRange;
import org.quillhouse.text.Side;
import org.quillhouse.text.Stamp;
import org.quillhouse.text.Version;

/// Someone with a good token and bad intentions, who speaks the protocol by hand.
final class Intruder {
  private static final int LINK = 1;

  private final World world;
  private final Dice dice;
  private final List<Life> lives = new ArrayList<>();
  private final List<Life> forgers = new ArrayList<>();

  Intruder(World world) {
    this.world = world;
    this.dice = world.dice.fork();
  }

  /// Gives the same ids other contents at each of `servers`, after a beginning that they share.
  void forge(String story, List<Server> servers) {
    var author = new Author(Script.FORGER + dice.nextInt(2), dice.nextLong());
    var forgery = new Forgery(author, world.oracle.script(story).anyPublishedCharacter(dice), dice);
    int spreadMicros = dice.scaled(10, 300_000);
    for (Server server : servers) {
      List<Edit> steps =
          forgery.draw().stream().flatMap(edit -> Script.stepsOf(edit).stream()).toList();
      int cut = dice.nextInt(steps.size());
      Life life = newLife();
      forgers.add(life);
      Connection connection = open(life, server, author.user(), story);
      long atMicros = 100 * Timeline.MILLI + dice.nextInt(spreadMicros);
      if (cut > 0) {
        world.time.after(atMicros, () -> offer(connection, steps.subList(0, cut)));
      }
      world.time.after(
          atMicros + dice.nextInt(spreadMicros),
          () -> offer(connection, steps.subList(cut, steps.size())));
    }
  }

  /// Gives `author`'s first steps this content at one server.
  void forge(String story, Server server, Author author, String text) {
    var edit = new Edit.Insert(author, 0, new Stamp(0, List.of()), null, Side.RIGHT, text);
    offer(open(newLife(), server, author.user(), story), List.of(edit));
  }

  /// Sends each of `servers` a transaction in two offers. They begin alike, and then one differs
  /// from another, or stops short, or begins a second transaction inside the first.
  void forgeTransaction(String story, List<Server> servers) {
    var author = new Author(Script.FORGER + dice.nextInt(2), dice.nextLong());
    var first = new Edit.Insert(author, 0, new Stamp(0, List.of(), 5), null, Side.RIGHT, "==");
    int spreadMicros = dice.scaled(10, 300_000);
    for (Server server : servers) {
      String text = String.valueOf((char) ('A' + dice.nextInt(3))).repeat(dice.nextInt(2, 6));
      Stamp nested = dice.oneIn(6) ? new Stamp(0, List.of(), dice.nextInt(2, 9)) : null;
      var rest = new Edit.Insert(author, 2, nested, new Id(author, 1), Side.RIGHT, text);
      Life life = newLife();
      forgers.add(life);
      Connection connection = open(life, server, author.user(), story);
      long atMicros = 100 * Timeline.MILLI + dice.nextInt(spreadMicros);
      world.time.after(atMicros, () -> offer(connection, List.of(first)));
      world.time.after(
          atMicros + dice.nextInt(spreadMicros), () -> offer(connection, List.of(rest)));
    }
  }

  /// Sends far more than may be held of edits whose references never come.
  void flood(String story, Server server) {
    var nobody = new Id(new Author("nobody", 0), 0);
    String text = "x".repeat(15_000);
    for (int connections = dice.scaled(1, 12); connections > 0; connections--) {
      var author = new Author("flooder" + dice.nextInt(1000), dice.nextLong());
      Connection connection = open(newLife(), server, author.user(), story);
      server.floods++;
      for (int sent = 0, offers = dice.scaled(1, 30); sent < offers; sent++) {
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
  void waste(String story, List<Server> servers) {
    String user = Script.FORGER + "-wasteful";
    boolean byAuthors = dice.oneIn(4);
    for (Server server : servers) {
      var edits = new ArrayList<Edit>();
      for (int count = byAuthors ? world.mix.authorsPerStory() / 2 : 1; count > 0; count--) {
        var author = new Author(user, dice.nextLong());
        String text = byAuthors ? "w" : "w".repeat(dice.scaled(1, 300));
        edits.add(new Edit.Insert(author, 0, null, null, Side.RIGHT, text));
        for (int more = byAuthors ? 0 : dice.scaled(1, 20); more > 0; more--) {
          int from = dice.nextInt(text.length());
          var target = new IdRange(author, from, dice.nextInt(from, text.length()) + 1);
          edits.add(
              new Edit.Delete(author, edits.getLast().end(), null, target, dice.nextBoolean()));
        }
        if (!byAuthors) {
          edits.add(
              new Edit.Insert(
                  author, edits.getLast().end(), null, new Id(author, 0), Side.LEFT, "🙂"));
        }
      }
      Life life = newLife();
      forgers.add(life);
      offer(open(life, server, user, story), edits);
    }
  }

  /// Asks for a story many times over, and for more of each, and never reads a byte.
  void neverRead(String story, Server server) {
    Life life = newLife();
    Connection connection = open(life, server, "deaf", story);
    for (int link = LINK + dice.scaled(1, 12); link > LINK; link--) {
      connection.send(Requests.encode(new Request.Open(link, story, Version.EMPTY)));
      for (int more = 0; more < 8; more++) {
        byte[] message = Requests.encode(new Request.More(link));
        world.time.after(more * 100L * Timeline.MILLI, () -> connection.send(message));
      }
    }
    life.pause();
  }

  /// A forgery that is stuck in a stalled connection would be typing, whenever it got through.
  void stopForging() {
    for (Life life : forgers) {
      List.copyOf(life.host.sockets).forEach(Socket::reset);
      end(life);
    }
  }

  void leave() {
    lives.forEach(Intruder::end);
  }

  private static void end(Life life) {
    life.end();
    life.host.onDeath(false);
  }

  private Life newLife() {
    var life = new Life(world.newLaptop("intruder" + lives.size()), world.time, dice);
    lives.add(life);
    return life;
  }

  private Connection open(Life life, Server server, String user, String story) {
    Connection connection =
        world
            .wires
            .networkOf(life)
            .dial(
                server.member.url(),
                new Receiver() {
                  @Override
                  public void onMessage(byte[] message) {}

                  @Override
                  public void onClosed() {}
                });
    connection.send(Requests.encode(new Request.Hello(Wire.PROTOCOL, user)));
    connection.send(Requests.encode(new Request.Open(LINK, story, Version.EMPTY)));
    return connection;
  }

  private static void offer(Connection connection, List<Edit> edits) {
    connection.send(Requests.encode(new Request.Offer(LINK, true, Batch.pack(edits))));
  }
}
