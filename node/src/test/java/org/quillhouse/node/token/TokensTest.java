package org.quillhouse.node.token;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.config.ClusterSecret;
import org.quillhouse.sync.UserRole;
import org.quillhouse.sync.node.env.Authenticator;

final class TokensTest {
  private static final Duration HOUR = Duration.ofHours(1);

  private Instant now = Instant.parse("2027-01-04T09:00:00Z");
  private final Tokens tokens = new Tokens(ClusterSecret.generate(), () -> now);

  @Test
  void aTokenIsGoodUntilItExpires() {
    Instant expiry = now.plus(HOUR);
    String token = tokens.issue("Zoë Ní Bhriain", UserRole.REPORTER, HOUR);

    now = expiry.minusMillis(1);
    assertThat(tokens.check(token))
        .isEqualTo(
            new Authenticator.Pass("Zoë Ní Bhriain", UserRole.REPORTER, expiry.toEpochMilli()));
    now = expiry;
    assertThat(tokens.check(token))
        .isEqualTo(new Authenticator.TurnedDown("the token expired at 2027-01-04T10:00:00Z"));
  }

  @Test
  void anotherClustersTokenIsTurnedDown() {
    var other = new Tokens(ClusterSecret.generate(), () -> now);

    assertThat(tokens.check(other.issue("ana", UserRole.ADMIN, HOUR)))
        .isInstanceOf(Authenticator.TurnedDown.class);
  }

  @Test
  void aTokenForOneRequestIsGoodForNoOtherPathOrNode() {
    var secret = ClusterSecret.generate();
    var a = new Tokens(secret, () -> now, null, "http://a:7400");
    var b = new Tokens(secret, () -> now, null, "http://b:7400");
    String token = b.issueFor(URI.create("http://a:7400/api/status?full"), "operator");

    assertThat(a.check(token, "/api/status")).isInstanceOf(Authenticator.Pass.class);
    assertThat(a.check(token, "/api/backup/shards/0")).isInstanceOf(Authenticator.TurnedDown.class);
    assertThat(a.check(token)).as("on a socket").isInstanceOf(Authenticator.TurnedDown.class);
    assertThat(b.check(token, "/api/status")).isInstanceOf(Authenticator.TurnedDown.class);
  }

  @Test
  void noCharacterCanBeChangedAddedOrCutOff() {
    String token = tokens.issue("ana", UserRole.READER, HOUR);

    for (int at = 0; at < token.length(); at++) {
      String before = token.substring(0, at);
      assertThat(tokens.check(before)).isInstanceOf(Authenticator.TurnedDown.class);
      for (char other : "ABab01-_.=*é".toCharArray()) {
        assertThat(tokens.check(before + other + token.substring(at)))
            .isInstanceOf(Authenticator.TurnedDown.class);
        if (other != token.charAt(at)) {
          assertThat(tokens.check(before + other + token.substring(at + 1)))
              .isInstanceOf(Authenticator.TurnedDown.class);
        }
      }
    }
  }

  @Test
  void aUserIsSomeoneWhoCanBeAnAuthor() {
    assertThat(Tokens.isValidUser("é".repeat(64))).isTrue();
    assertThat(new String[] {"", " ", "é".repeat(65), "a\nb", "\ud83d"})
        .noneMatch(Tokens::isValidUser);
  }
}
