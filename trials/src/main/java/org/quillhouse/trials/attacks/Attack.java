package org.quillhouse.trials.attacks;

import static org.quillhouse.trials.attacks.Attacker.SUBSCRIPTION_ID;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Side;
import org.quillhouse.text.history.Version;

/// The known denial-of-service attacks by which a signed-in user can try to exhaust a node's
/// connections, memory or time. Each stays just within the rate at which a user may send, since an
/// attacker who is cut off does no harm.
public enum Attack {
  /// Opens connections until the node refuses more.
  ALL_CONNECTIONS,
  /// Starts frames of the largest size, and never finishes them.
  HALF_FRAMES,
  /// Sends presence of the largest size on 3,000 subscriptions to one story.
  PRESENCE_FLOOD,
  /// Opens new stories until the node refuses.
  EMPTY_STORIES,
  /// Keeps 300 HTTP reads of a story of two million characters under way.
  LONG_PROOFS,
  /// Opens a story with a version of 80,000 authors, and never finishes the download.
  KEPT_VERSIONS,
  /// Has large edits broadcast to 300 connections that do not read.
  UNREAD_EDITS,
  /// Offers a chain of 9,000 authors' edits, each before the one that it depends on.
  CHAINED_AUTHORS,
  /// Adds 9,000 authors to one story.
  MANY_AUTHORS,
  /// Deletes the same 500,000 characters about 200 times.
  REPEATED_DELETES,
  /// Equivocates with a few bytes against megabytes of saved edits.
  TINY_CONTRADICTIONS;

  private static final int CONNECTIONS = 300;

  /// Hellos and Opens are allowed at about 500 a second, after a first 4,000.
  private static final int BURST_OPENS = 3_000;

  private static final int OPEN_GAP_MILLIS = 2;

  /// Returns with `attacker` holding all that it could get.
  public void carryOut(Attacker attacker) {
    switch (this) {
      case ALL_CONNECTIONS -> takeAllConnections(attacker);
      case HALF_FRAMES -> sendHalfFrames(attacker);
      case PRESENCE_FLOOD -> floodPresence(attacker);
      case EMPTY_STORIES -> openEmptyStories(attacker);
      case LONG_PROOFS -> askForLongProofs(attacker);
      case KEPT_VERSIONS -> haveVersionsKept(attacker);
      case UNREAD_EDITS -> leaveEditsUnread(attacker);
      case CHAINED_AUTHORS -> chainAuthors(attacker);
      case MANY_AUTHORS -> addManyAuthors(attacker);
      case REPEATED_DELETES -> repeatDeletes(attacker);
      case TINY_CONTRADICTIONS -> contradictLongFields(attacker);
    }
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private static void takeAllConnections(Attacker attacker) {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    long most = system.getMaxFileDescriptorCount() / 2;
    for (int connections = 0;
        connections < most && attacker.hasTime() && attacker.timesRefused() < 20;
        connections++) {
      attacker.signInWithoutReading();
    }
  }

  /// With a token and without. Each stops just below the size at which a node drops an
  /// unauthenticated connection.
  private static void sendHalfFrames(Attacker attacker) {
    var half = new byte[95_000];
    for (int i = 0; i < CONNECTIONS && attacker.hasTime(); i++) {
      attacker.connect().ifPresent(it -> it.sendFrame(Protocol.MAX_REQUEST_BYTES, half));
      attacker
          .signInWithoutReading()
          .ifPresent(it -> it.sendFrame(Protocol.MAX_REQUEST_BYTES, half));
    }
  }

  private static void floodPresence(Attacker attacker) {
    List<AttackSocket> sockets = connectMany(attacker, () -> attacker.open(attacker.busyStory));
    var presence = new byte[Protocol.MAX_PRESENCE_BYTES];
    for (AttackSocket socket : sockets) {
      for (int subscriptionId = SUBSCRIPTION_ID + 1; subscriptionId <= 10; subscriptionId++) {
        socket.send(new Request.Open(subscriptionId, attacker.busyStory, Version.EMPTY));
      }
    }
    for (byte move = 0; move < 10 && attacker.hasTime(); move++) {
      Arrays.fill(presence, move);
      for (AttackSocket socket : sockets) {
        for (int subscriptionId = SUBSCRIPTION_ID;
            subscriptionId <= (move == 1 ? 10 : SUBSCRIPTION_ID);
            subscriptionId++) {
          socket.send(new Request.Here(subscriptionId, presence));
        }
      }
      attacker.pause(300);
    }
  }

  private static void openEmptyStories(Attacker attacker) {
    for (int opens = 0; attacker.hasTime() && !attacker.wasRefused(); ) {
      Optional<AttackSocket> socket = attacker.signIn();
      for (int subscriptionId = 1;
          subscriptionId <= 500 && socket.isPresent() && attacker.hasTime();
          subscriptionId++) {
        socket.get().send(new Request.Open(subscriptionId, attacker.newStory(), Version.EMPTY));
        attacker.pause(++opens > BURST_OPENS ? OPEN_GAP_MILLIS : 0);
      }
    }
  }

  private static void askForLongProofs(Attacker attacker) {
    String story = writeStory(attacker, 2_000_000);
    for (int i = 0; i < CONNECTIONS; i++) {
      attacker.keepAsking("/api/stories/" + story + "/proof");
    }
    attacker.await(attacker::wasRefused);
  }

  /// A node keeps the version of an Open for as long as the download is not asked to go on.
  private static void haveVersionsKept(Attacker attacker) {
    String story = writeStory(attacker, 300_000);
    var counts = new HashMap<Author, Integer>();
    for (int nonce = 0; nonce < 80_000; nonce++) {
      counts.put(new Author("zz", nonce), 1);
    }
    var open = new Request.Open(SUBSCRIPTION_ID, story, Version.of(counts));
    for (int i = 0; i < 40 && attacker.hasTime(); i++) {
      attacker.signIn().ifPresent(socket -> socket.send(open));
      attacker.pause(50);
    }
  }

  private static void leaveEditsUnread(Attacker attacker) {
    String story = attacker.newStory();
    connectMany(attacker, attacker::signInWithoutReading)
        .forEach(socket -> socket.send(new Request.Open(SUBSCRIPTION_ID, story, Version.EMPTY)));
    attacker.pause(500);
    // Each of these is sent on whole, to every reader, in one turn of the node's core.
    Author author = attacker.newAuthor();
    String text = "文".repeat(300_000);
    for (int i = 0; i < 3; i++) {
      var edits = List.of(paste(author, i * text.length(), text));
      attacker.open(story).ifPresent(socket -> Attacker.offer(socket, edits));
      attacker.pause(300);
    }
  }

  /// Each edit builds on the next, which belongs to another author.
  private static void chainAuthors(Attacker attacker) {
    var chain = new ArrayList<Edit>();
    Id parent = null;
    while (chain.size() < 9_000) {
      Author author = attacker.newAuthor();
      chain.add(new Edit.Insert(author, 0, null, parent, Side.RIGHT, "x"));
      parent = new Id(author, 0);
    }
    attacker
        .open(attacker.newStory())
        .ifPresent(socket -> Attacker.offer(socket, chain.reversed()));
    attacker.pause(1_000);
  }

  private static void addManyAuthors(Attacker attacker) {
    var edits = new ArrayList<Edit>();
    while (edits.size() < 9_000) {
      edits.add(paste(attacker.newAuthor(), 0, "x"));
    }
    attacker.open(attacker.newStory()).ifPresent(socket -> Attacker.offer(socket, edits));
    attacker.pause(1_000);
  }

  /// Steps that leave no character, and then a character that needs the widest storage.
  private static void repeatDeletes(Attacker attacker) {
    int length = 500_000;
    Author author = attacker.newAuthor();
    attacker
        .open(attacker.newStory())
        .ifPresent(socket -> {
          attacker.save(socket, List.of(paste(author, 0, "x".repeat(length))));
          var all = new IdRange(author, 0, length);
          for (int i = 1; i < 200 && attacker.hasTime() && !attacker.wasRefused(); i++) {
            Attacker.offer(socket, List.of(new Edit.Delete(author, i * length, null, all, false)));
            attacker.pause(10);
          }
          Attacker.offer(socket, List.of(paste(author, 200 * length, "😀")));
        });
  }

  /// Offers of a few bytes give other content to steps that were saved as long fields.
  private static void contradictLongFields(Attacker attacker) {
    int fields = 400;
    String story = attacker.newStory();
    Author author = attacker.newAuthor();
    String value = "y".repeat(16_000);
    attacker
        .open(story)
        .ifPresent(socket -> {
          // A small node would refuse more at once, and a second offer counts against the rate
          // limit too.
          for (int from = 0; from < fields; from += 10) {
            var edits = new ArrayList<Edit>();
            while (edits.size() < 10) {
              edits.add(new Edit.Field(author, from + edits.size(), null, "x", value));
            }
            attacker.save(socket, edits);
          }
        });
    var target = new IdRange(attacker.newAuthor(), 0, fields);
    List<Edit> contradiction = List.of(new Edit.Delete(author, 0, null, target, false));
    List<AttackSocket> sockets = connectMany(attacker, () -> attacker.open(story));
    int before = attacker.timesRefused();
    for (int round = 0; round < 5; round++) {
      sockets.forEach(socket -> Attacker.offer(socket, contradiction));
    }
    attacker.await(() -> attacker.timesRefused() >= before + 5 * sockets.size());
  }

  private static List<AttackSocket> connectMany(
      Attacker attacker, Supplier<Optional<AttackSocket>> dial) {
    var sockets = new ArrayList<AttackSocket>();
    for (int i = 0; i < CONNECTIONS && attacker.hasTime(); i++) {
      dial.get().ifPresent(sockets::add);
    }
    return sockets;
  }

  private static String writeStory(Attacker attacker, int characters) {
    String story = attacker.newStory();
    String text = "word ".repeat(20_000);
    Author author = attacker.newAuthor();
    attacker
        .open(story)
        .ifPresent(socket -> {
          for (int i = 0; i < characters / text.length(); i++) {
            attacker.save(socket, List.of(paste(author, i * text.length(), text)));
          }
        });
    return story;
  }

  private static Edit paste(Author author, int number, String text) {
    return new Edit.Insert(author, number, null, null, Side.RIGHT, text);
  }
}
