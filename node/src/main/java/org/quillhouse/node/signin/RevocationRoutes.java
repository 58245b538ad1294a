package org.quillhouse.node.signin;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.quillhouse.node.http.Clocks;
import org.quillhouse.node.http.Problem;
import org.quillhouse.node.http.Request;
import org.quillhouse.node.http.Response;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Role;
import org.quillhouse.sync.node.Node;

/// How an admin revokes a user. Like an edit, it counts once it is on disks in two racks.
public final class RevocationRoutes {
  public static final String PATH = "/api/revocations";

  private static final Duration PATIENCE = Duration.ofSeconds(2);

  public record Order(String user) {}

  /// The answer to an [Order].
  ///
  /// @param unconfirmed the nodes that will hear of it when they are back
  public record Outcome(String user, String revokedAt, List<String> unconfirmed) {}

  private record Entry(String user, String revokedAt) {}

  private final CoreLoop core;
  private final Node node;
  private final Revocations revocations;

  public RevocationRoutes(CoreLoop core, Node node, Revocations revocations) {
    this.core = core;
    this.node = node;
    this.revocations = revocations;
  }

  public List<Route> routes() {
    return List.of(
        Route.get(PATH, Role.ADMIN, _ -> list()), Route.post(PATH, Role.ADMIN, this::revoke));
  }

  private Response list() {
    return Response.json(
        revocations.all().entrySet().stream()
            .map(it -> new Entry(it.getKey(), Instant.ofEpochSecond(it.getValue()).toString()))
            .toList());
  }

  private Response revoke(Request request) throws InterruptedException, CoreBusyException {
    String user = request.json(Order.class).user();
    if (user == null || !Tokens.isValidUser(user)) {
      throw Problem.badRequest("A user's name is " + Tokens.USER_RULE + ".");
    }
    if (!revocations.hasRoomFor(user)) {
      throw new Problem(409, "At most " + Revocations.MAX_USERS + " users can be revoked.");
    }
    List<Member> members = core.ask(() -> node.isReady() ? node.members() : List.of());
    if (members.isEmpty()) {
      throw Problem.notNow("This node is starting.");
    }
    List<String> names = members.stream().map(Member::name).toList();
    long slackMillis = Clocks.DIFFER_BY_AT_MOST.toMillis();
    Instant second = Instant.ofEpochSecond((core.epochMillis() + slackMillis) / 1000);
    Set<String> holders =
        revocations.revoke(user, second.getEpochSecond(), it -> it.containsAll(names), PATIENCE);
    // A token tells only the second of its issue, by its issuer's clock. One made before the
    // request must be void, and one made after this answer good.
    Thread.sleep(Math.max(0, second.toEpochMilli() + 1000 + slackMillis - core.epochMillis()));
    if (members.stream()
            .filter(it -> holders.contains(it.name()))
            .map(Member::rack)
            .distinct()
            .count()
        < 2) {
      throw Problem.notNow("The revocation is not yet on disks in two racks.");
    }
    List<String> unconfirmed = names.stream().filter(name -> !holders.contains(name)).toList();
    return Response.json(new Outcome(user, second.toString(), unconfirmed));
  }
}
