package org.quillhouse.sync.node;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.Role;
import org.quillhouse.sync.wire.Reply;
import org.quillhouse.sync.wire.Request;
import org.quillhouse.sync.wire.Wire;
import org.quillhouse.text.Budget;
import org.quillhouse.text.Edit;
import org.quillhouse.text.MalformedException;

/// A laptop's connection: who it is, what it may do (R9), and how much of the node it may use.
final class LaptopSession extends Session {
  private static final long MAX_HELD_BYTES = 4L << 20;
  private static final long BEHIND_BYTES = 1L << 20;
  private static final int HELLO_MILLIS = 10_000;
  private static final int SLOW_LOAD_MILLIS = 2_000;

  /// What any message, and an open, cost beyond their bytes.
  private static final int MESSAGE_WEIGHT = 32;

  private static final int OPEN_WEIGHT = 2048;

  private Doorman.@Nullable Pass pass;
  private String token = "";
  private long sentElsewhereMillis;

  LaptopSession(Node node, Connection connection, Budget allLaptops) {
    super(node, connection, new Budget(MAX_HELD_BYTES, allLaptops), BEHIND_BYTES);
  }

  @Override
  String caller() {
    return pass().user();
  }

  @Override
  boolean mayOffer(Link link, List<Edit> edits) {
    boolean overdrawn = isOverdrawn();
    charge(Batches.weight(edits));
    if (!pass().role().includes(Role.REPORTER)) {
      link.refuse(false, "a reader may not edit");
    } else if (!edits.stream().allMatch(edit -> edit.author().user().equals(caller()))) {
      link.refuse(false, "a laptop may send only its own user's edits");
    } else if (edits.stream().anyMatch(Edit.SignOff.class::isInstance)) {
      link.refuse(false, "a sign-off is made by request, not as an edit");
    } else if (!pass().role().includes(Role.EDITOR)
        && edits.stream().anyMatch(LaptopSession::isPrivileged)) {
      link.refuse(false, "only an editor may make an editor's annotation");
    } else if (overdrawn) {
      link.refuse(true, Allowances.EXCEEDED);
    } else {
      return true;
    }
    return false;
  }

  @Override
  void charge(long weight) {
    node.allowances.charge(caller(), weight);
  }

  @Override
  boolean isOverdrawn() {
    return node.allowances.isOverdrawn(caller());
  }

  boolean isWelcome() {
    return pass != null;
  }

  void recheckToken() {
    if (pass != null && node.doorman.check(token) instanceof Doorman.TurnedDown(String reason)) {
      reject(false, reason);
    }
  }

  @Override
  protected void onRequest(Request request, int bytes) {
    if (pass != null) {
      boolean costly = request instanceof Request.Open || request instanceof Request.Hello;
      charge((costly ? OPEN_WEIGHT : MESSAGE_WEIGHT) + bytes / 8L);
      if (node.allowances.isFlooding(caller())) {
        reject(true, Allowances.EXCEEDED);
        return;
      }
    } else if (!(request instanceof Request.Hello)) {
      throw new MalformedException("a laptop says hello first");
    }
    switch (request) {
      case Request.FromNode _ -> throw new MalformedException("a request that only nodes may make");
      case Request.Hello hello -> onHello(hello);
      case Request.Ping(long id) -> send(new Reply.Pong(id));
      case Request.Open _ when links().size() >= Wire.MAX_LINKS_PER_LAPTOP ->
          reject(false, "at most " + Wire.MAX_LINKS_PER_LAPTOP + " stories may be open");
      case Request.OnLink onLink -> onLinkRequest(onLink, bytes);
    }
  }

  @Override
  protected void onTick(long silentMillis) {
    if (silentMillis > (pass == null ? HELLO_MILLIS : Wire.LAPTOP_SILENCE_MILLIS)) {
      reject(true, "nothing has been heard for too long");
    } else if (pass != null && node.clock.epochMillis() >= pass.expiresAtEpochMillis()) {
      reject(false, "the token has expired");
    } else if (pass != null) {
      sendElsewhereIfLoadsHang();
      if (quietMillis() >= Wire.HEARTBEAT_MILLIS - Node.TICK_MILLIS) {
        send(new Reply.Pong(0));
      }
    }
  }

  private void onHello(Request.Hello hello) {
    if (!speaks(hello.protocol())) {
      return;
    }
    switch (node.doorman.check(hello.token())) {
      case Doorman.TurnedDown(String reason) -> reject(false, reason);
      case Doorman.Pass other when pass != null && !other.user().equals(pass.user()) ->
          reject(false, "a connection is for one user");
      case Doorman.Pass granted -> {
        pass = granted;
        token = hello.token();
        send(new Reply.Welcome(node.name, granted.user(), granted.role(), node.members()));
      }
    }
  }

  private void sendElsewhereIfLoadsHang() {
    long now = node.clock.nowMillis();
    if (now - sentElsewhereMillis >= SLOW_LOAD_MILLIS / 2) {
      sentElsewhereMillis = now;
      links().stream()
          .filter(link -> link.loadingMillis() > SLOW_LOAD_MILLIS)
          .forEach(link -> send(new Reply.Elsewhere(link.id)));
    }
  }

  private static boolean isPrivileged(Edit edit) {
    return edit instanceof Edit.Annotation annotation && annotation.privileged();
  }

  private Doorman.Pass pass() {
    return Objects.requireNonNull(pass, "no hello yet");
  }
}
