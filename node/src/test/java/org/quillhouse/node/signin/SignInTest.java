package org.quillhouse.node.signin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.openid.connect.sdk.claims.ClaimsSet;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.ClientAddress;
import org.quillhouse.node.net.CoreBusyException;

/// Who may sign in, and who gets a turn. `sign-in.test.ts` does it against a real provider.
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class SignInTest {
  private static final OidcProviderFile BY_EMAIL =
      new OidcProviderFile(
          "ID", "https://id.example", "qh", null, "", "email", "groups", Map.of("a", "editor"), 60);
  private static final String BALANCER = "10.0.0.1";
  private static final int FLOOD = 600;

  @Test
  void anAddressNamesAUserOnlyIfTheProviderHasVerifiedIt() {
    assertThat(signIn(true).user()).isEqualTo("ana@desk.example");
    assertThat(signIn("true").user()).isEqualTo("ana@desk.example");

    for (Object verified : new Object[] {null, false, "false", 0}) {
      assertThatThrownBy(() -> signIn(verified)).hasMessageContaining("has not verified");
    }
  }

  @Test
  void aFloodThroughTheBalancerLeavesOthersBehindItATurn() throws Exception {
    aJournalistSignsInDespite(i -> from(BALANCER, "10.9.9." + i % 256 + ", 192.0.2.66"));
  }

  @Test
  void aFloodThatMakesUpItsClientsLeavesOthersATurn() throws Exception {
    aJournalistSignsInDespite(i -> from("192.0.2.66", "10.9." + i / 256 + "." + i % 256));
  }

  @Test
  void aFloodFromOneIpv6NetworkLeavesOthersATurn() throws Exception {
    aJournalistSignsInDespite(i -> from(BALANCER, "2001:db8::" + Integer.toHexString(i)));
  }

  private static void aJournalistSignsInDespite(IntFunction<ClientAddress> flooder)
      throws Exception {
    var limit = new SignInLimit();
    var provider = new CompletableFuture<Boolean>();
    var refused = new AtomicInteger();
    for (int i = 0; i < FLOOD; i++) {
      ClientAddress from = flooder.apply(i);
      Thread.startVirtualThread(() -> {
        try {
          limit.serve(from, provider::join);
        } catch (HttpProblem | InterruptedException | CoreBusyException _) {
          refused.incrementAndGet();
        }
      });
    }
    while (refused.get() + limit.inFlight() < FLOOD) {
      LockSupport.parkNanos(1_000_000);
    }

    try {
      assertThat(limit.serve(from(BALANCER, "192.0.2.1"), () -> "signed in")).isNotEmpty();
    } finally {
      provider.complete(true);
    }
  }

  private static ClientAddress from(String peer, String forwardedFor) {
    return ClientAddress.of(InetAddress.ofLiteral(peer), List.of(forwardedFor));
  }

  private static OidcProvider.Person signIn(@Nullable Object verified) {
    var claims = new ClaimsSet();
    claims.setClaim("email", "ana@desk.example");
    claims.setClaim("email_verified", verified);
    claims.setClaim("groups", "a");
    return OidcProvider.personIn(claims, claims, BY_EMAIL);
  }
}
