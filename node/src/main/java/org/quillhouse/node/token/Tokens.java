package org.quillhouse.node.token;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.MACVerifier;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import java.net.URI;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.ClusterSecret;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.KeyRing;
import org.quillhouse.sync.UserRole;
import org.quillhouse.sync.node.env.Authenticator;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.text.edit.Author;

/// Makes and checks a cluster's tokens: JWTs that name a user, a role, any groups and an expiry.
///
/// They are signed with HMAC, by the [KeyRing] as it stands. Every node holds that anyway, and the
/// check is cheap enough for the core's thread while a rack's laptops reconnect. Any thread may
/// call it.
public final class Tokens implements Authenticator {
  public static final String USER_RULE = "1 to 128 bytes of UTF-8, with no control characters";

  public static final String LACKS_KEY =
      "this node's cluster.key lacks the key that signed the token";

  /// For all of a token's groups together, as JSON.
  public static final int MAX_GROUPS_BYTES = 3_500;

  private static final int MAX_TOKEN_CHARS = 6_000;
  private static final JWSHeader HEADER = new JWSHeader(JWSAlgorithm.HS256);
  private static final String ENCODED_HEADER = HEADER.toBase64URL() + ".";
  private static final TurnedDown NOT_OURS = new TurnedDown("the token is not one of this cluster");
  private static final TurnedDown KEY_LACKING = new TurnedDown(LACKS_KEY, true);
  private static final String KEY = "key";
  private static final Pattern KEY_CLAIM =
      Pattern.compile("\"" + KEY + "\":\"([0-9a-f]{8})([0-9a-f]{8})\"");

  /// Short, but longer than any two machines' clocks should differ by.
  private static final Duration REQUEST_LIFETIME = Duration.ofMinutes(10);

  /// @param isForCustomers whether it is from before a restore
  private record Accepted(KeyRing.Key key, MACVerifier verifier, boolean isForCustomers) {}

  private record Derived(KeyRing ring, MACSigner signer, List<Accepted> accepted) {}

  private final ClusterSecret secret;
  private final TokenUse use = new TokenUse();
  private volatile Derived derived;
  private final InstantSource clock;
  private final @Nullable Revocations revocations;
  private final String nodeUrl;

  /// Differs from cluster to cluster, so a laptop can tell from its token that it has been
  /// restored.
  private final String issuer;

  /// For those who only issue tokens, and so know of no revocation.
  public Tokens(ClusterSecret secret, InstantSource clock) {
    this(secret, clock, null, "");
  }

  /// For the node at `nodeUrl`.
  public Tokens(
      ClusterSecret secret,
      InstantSource clock,
      @Nullable Revocations revocations,
      String nodeUrl) {
    this.nodeUrl = nodeUrl;
    issuer = HexFormat.of().toHexDigits(secret.issuer());
    this.clock = clock;
    this.revocations = revocations;
    this.secret = secret;
    derived = derive(secret.ring());
  }

  private static Derived derive(KeyRing ring) {
    try {
      var accepted = new ArrayList<Accepted>();
      for (KeyRing.Key key : ring.signingFirst()) {
        accepted.add(new Accepted(key, new MACVerifier(key.forPurpose("tokens")), false));
      }
      for (KeyRing.Key key : ring.customersKeys()) {
        accepted.add(new Accepted(key, new MACVerifier(key.forPurpose("tokens")), true));
      }
      return new Derived(ring, new MACSigner(ring.signing().forPurpose("tokens")), accepted);
    } catch (JOSEException e) {
      throw new IllegalStateException("a derived key is long enough", e);
    }
  }

  private Derived keys() {
    KeyRing ring = secret.ring();
    Derived known = derived;
    if (known.ring() != ring) {
      known = derive(ring);
      derived = known;
    }
    return known;
  }

  /// Of the tokens that it has accepted.
  public TokenUse use() {
    return use;
  }

  public static boolean isValidUser(String user) {
    return !user.isBlank()
        && user.getBytes(UTF_8).length <= Author.MAX_USER_BYTES
        && user.codePoints()
            .noneMatch(
                c -> Character.isISOControl(c) || Character.getType(c) == Character.SURROGATE);
  }

  public String issue(String user, UserRole role, Duration lifetime) {
    return issue(user, role, List.of(), lifetime);
  }

  /// @param groups of which [#fit] is true
  public String issue(String user, UserRole role, List<String> groups, Duration lifetime) {
    return issue(user, role, groups, lifetime, null);
  }

  public static boolean fit(List<String> groups) {
    return Json.MAPPER.writeValueAsBytes(groups).length <= MAX_GROUPS_BYTES;
  }

  /// An admin's token that is good only for the node and the path in `url`. Without TLS anybody may
  /// be listening on a dead node's port, and must gain next to nothing by it.
  public String issueFor(URI url, String user) {
    String audience = url.getScheme() + "://" + url.getRawAuthority() + url.getRawPath();
    return issue(user, UserRole.ADMIN, List.of(), REQUEST_LIFETIME, audience);
  }

  /// Whether a token that has passed its check came from [#issueFor].
  public static boolean isForOneRequest(String token) {
    try {
      return !SignedJWT.parse(token).getJWTClaimsSet().getAudience().isEmpty();
    } catch (ParseException _) {
      return false;
    }
  }

  /// Whether it came from [#issueFor], with a key that has not been replaced here. An older key may
  /// have been dropped without this node's hearing of it.
  public boolean provesACurrentKey(String token) {
    try {
      Derived keys = keys();
      List<KeyRing.Key> all = keys.ring().keys();
      List<KeyRing.Key> current = all.subList(all.indexOf(keys.ring().signing()), all.size());
      return isForOneRequest(token)
          && signerOf(SignedJWT.parse(token), keys)
              .filter(it -> current.contains(it.key()))
              .isPresent();
    } catch (ParseException | JOSEException _) {
      return false;
    }
  }

  /// A key's id with a checksum, so that a mangled token does not pass for one of a new key.
  private String claimFor(String keyId) {
    return keyId + HexFormat.of().formatHex(secret.keyFor("key " + keyId), 0, Integer.BYTES);
  }

  private String issue(
      String user,
      UserRole role,
      List<String> groups,
      Duration lifetime,
      @Nullable String audience) {
    Instant now = clock.instant();
    Derived keys = keys();
    var claims =
        new JWTClaimsSet.Builder()
            .issuer(issuer)
            .subject(user)
            .audience(audience)
            .claim(KEY, claimFor(keys.ring().signing().id()))
            .claim("role", role.name().toLowerCase(Locale.ROOT))
            .claim("groups", groups.isEmpty() ? null : groups)
            .issueTime(Date.from(now))
            .expirationTime(Date.from(now.plus(lifetime)))
            .build();
    var token = new SignedJWT(HEADER, claims);
    try {
      token.sign(keys.signer());
    } catch (JOSEException e) {
      throw new IllegalStateException("every JDK has HmacSHA256", e);
    }
    return token.serialize();
  }

  /// Loads the classes that a check needs, which would otherwise stall the core at the first
  /// laptop.
  public void warmUp() {
    if (check(issue("nobody", UserRole.READER, Duration.ofHours(1))).equals(NOT_OURS)) {
      throw new IllegalStateException("a token that was just made was turned down");
    }
  }

  @Override
  public boolean learnsFromPeers() {
    return true;
  }

  @Override
  public boolean keepsLaptopsWaiting() {
    return revocations != null && revocations.barsLaptops();
  }

  @Override
  public Verdict check(String token) {
    return check(token, Protocol.SOCKET_PATH);
  }

  @Override
  public Verdict check(String token, String path) {
    // Only our own header is parsed, so an attacker chooses neither the algorithm nor the JSON.
    if (token.length() > MAX_TOKEN_CHARS || !token.startsWith(ENCODED_HEADER)) {
      return NOT_OURS;
    }
    try {
      SignedJWT parsed = SignedJWT.parse(token);
      Derived keys = keys();
      Optional<Accepted> signer = signerOf(parsed, keys);
      if (signer.isPresent()) {
        return verdictOn(parsed.getJWTClaimsSet(), path, signer.get(), keys.ring());
      }
      return namesALackingKey(parsed, keys.ring()) ? KEY_LACKING : NOT_OURS;
    } catch (ParseException | JOSEException | IllegalArgumentException _) {
      return NOT_OURS;
    }
  }

  private static Optional<Accepted> signerOf(SignedJWT token, Derived keys) throws JOSEException {
    for (Accepted each : keys.accepted()) {
      if (each.verifier().verify(token.getHeader(), token.getSigningInput(), token.getSignature())
          && isCanonical(token)) {
        return Optional.of(each);
      }
    }
    return Optional.empty();
  }

  /// The token is not signed by any key here, so its claims are searched, and not parsed.
  private boolean namesALackingKey(SignedJWT token, KeyRing ring) {
    Matcher claim = KEY_CLAIM.matcher(token.getPayload().toString());
    if (!claim.find()) {
      return false;
    }
    String id = claim.group(1);
    return claimFor(id).equals(id + claim.group(2))
        && !ring.ids().contains(id)
        && !secret.isDropped(id);
  }

  // Base64 decoders pass over stray characters and spare bits. A token has one spelling.
  private static boolean isCanonical(SignedJWT token) {
    Base64URL signature = token.getSignature();
    return Base64URL.encode(signature.decode()).equals(signature);
  }

  private Verdict verdictOn(JWTClaimsSet claims, String path, Accepted signedBy, KeyRing ring)
      throws ParseException {
    Verdict verdict = verdictOn(claims, path);
    if (verdict instanceof Pass pass) {
      // The restore may have lost a revocation. A customer gets no words until an admin vouches.
      if (signedBy.isForCustomers() && pass.role() != UserRole.WIRE) {
        return NOT_OURS;
      }
      use.note(pass, !claims.getAudience().isEmpty(), signedBy.key(), ring, clock.instant());
    }
    return verdict;
  }

  private Verdict verdictOn(JWTClaimsSet claims, String path) throws ParseException {
    String user = claims.getSubject();
    String role = claims.getStringClaim("role");
    Date expiry = claims.getExpirationTime();
    if (user == null || role == null || expiry == null || !isValidUser(user)) {
      return new TurnedDown("the token lacks a user, a role or an expiry");
    }
    List<String> audience = claims.getAudience();
    if (!audience.isEmpty() && !audience.contains(nodeUrl + path)) {
      return new TurnedDown("the token is for another node or another request");
    }
    Instant expiresAt = expiry.toInstant();
    if (!clock.instant().isBefore(expiresAt)) {
      return new TurnedDown("the token expired at " + expiresAt);
    }
    Date issue = claims.getIssueTime();
    long issuedAtSeconds = issue == null ? 0 : issue.toInstant().getEpochSecond();
    UserRole userRole = UserRole.valueOf(role.toUpperCase(Locale.ROOT));
    if (revocations != null && revocations.voids(user, issuedAtSeconds)) {
      return new TurnedDown("the token has been revoked");
    }
    // Whoever made a token for one request has the secret.
    if (revocations != null && audience.isEmpty() && revocations.voidsAll(issuedAtSeconds)) {
      return new TurnedDown(
          "the token is from before the desk was rebuilt, so sign in again or ask for a new one");
    }
    return new Pass(
        user,
        userRole,
        expiresAt.toEpochMilli(),
        Objects.requireNonNullElse(claims.getStringListClaim("groups"), List.of()));
  }
}
