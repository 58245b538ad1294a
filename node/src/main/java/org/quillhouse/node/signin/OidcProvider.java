package org.quillhouse.node.signin;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jwt.JWT;
import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.GeneralException;
import com.nimbusds.oauth2.sdk.ResponseType;
import com.nimbusds.oauth2.sdk.Scope;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.TokenResponse;
import com.nimbusds.oauth2.sdk.auth.ClientAuthentication;
import com.nimbusds.oauth2.sdk.auth.ClientAuthenticationMethod;
import com.nimbusds.oauth2.sdk.auth.ClientSecretBasic;
import com.nimbusds.oauth2.sdk.auth.ClientSecretPost;
import com.nimbusds.oauth2.sdk.auth.Secret;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.http.HTTPResponse;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.oauth2.sdk.id.State;
import com.nimbusds.oauth2.sdk.pkce.CodeChallenge;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.openid.connect.sdk.AuthenticationRequest;
import com.nimbusds.openid.connect.sdk.LogoutRequest;
import com.nimbusds.openid.connect.sdk.Nonce;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponse;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponseParser;
import com.nimbusds.openid.connect.sdk.Prompt;
import com.nimbusds.openid.connect.sdk.UserInfoRequest;
import com.nimbusds.openid.connect.sdk.UserInfoSuccessResponse;
import com.nimbusds.openid.connect.sdk.claims.ClaimsSet;
import com.nimbusds.openid.connect.sdk.claims.IDTokenClaimsSet;
import com.nimbusds.openid.connect.sdk.claims.UserInfo;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import com.nimbusds.openid.connect.sdk.token.OIDCTokens;
import com.nimbusds.openid.connect.sdk.validators.IDTokenValidator;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.token.Tokens;
import org.quillhouse.sync.UserRole;
import org.quillhouse.text.edit.Author;
import org.slf4j.LoggerFactory;

/// The code flow with PKCE, against one provider. It remembers nothing about a sign-in: the browser
/// keeps the verifier, and the nonce follows from that, so any node can finish what another began.
/// Any thread may call it, and waits for the provider.
final class OidcProvider {
  private static final int TIMEOUT_MILLIS = 5_000;
  private static final int MAX_KEYS_BYTES = 256 << 10;

  /// Where to send the browser, and what it must keep until it is back.
  record AuthorizationRequest(String url, String state, String verifier) {}

  record Person(String user, UserRole role, List<String> groups) {}

  /// @param signOutUrl where the browser ends its session at the provider, if that offers a way
  record Session(Person person, @Nullable String signOutUrl) {}

  private final OidcProviderFile file;
  private final ClientID client;
  private final OIDCProviderMetadata metadata;
  private final IDTokenValidator validator;

  OidcProvider(OidcProviderFile file) throws IOException, GeneralException {
    this.file = file;
    client = new ClientID(file.clientId());
    metadata =
        OIDCProviderMetadata.resolve(new Issuer(file.issuer()), TIMEOUT_MILLIS, TIMEOUT_MILLIS);
    var keys =
        JWKSourceBuilder.create(
                metadata.getJWKSetURI().toURL(),
                new DefaultResourceRetriever(TIMEOUT_MILLIS, TIMEOUT_MILLIS, MAX_KEYS_BYTES))
            .refreshAheadCache(false)
            .build();
    validator =
        new IDTokenValidator(
            metadata.getIssuer(),
            client,
            new JWSVerificationKeySelector<>(JWSAlgorithm.Family.SIGNATURE, keys),
            null);
  }

  boolean isFrom(OidcProviderFile other) {
    return file.equals(other);
  }

  /// @param afresh whether the provider must ask who this is, even if it has a session
  AuthorizationRequest begin(URI redirect, boolean afresh) {
    var verifier = new CodeVerifier();
    var state = new State();
    URI url =
        new AuthenticationRequest.Builder(
                ResponseType.CODE, Scope.parse("openid " + file.scope()), client, redirect)
            .endpointURI(metadata.getAuthorizationEndpointURI())
            .state(state)
            .prompt(afresh ? new Prompt(Prompt.Type.LOGIN) : null)
            .nonce(nonceOf(verifier))
            .codeChallenge(verifier, CodeChallengeMethod.S256)
            .build()
            .toURI();
    return new AuthorizationRequest(url.toString(), state.getValue(), verifier.getValue());
  }

  Session finish(URI redirect, String code, String verifier) throws IOException, GeneralException {
    var codeVerifier = new CodeVerifier(verifier);
    OIDCTokens tokens = redeem(redirect, code, codeVerifier);
    IDTokenClaimsSet claims = validate(tokens.getIDToken(), codeVerifier);
    // A provider may keep any claim but `sub` for UserInfo (OpenID Connect Core, 5.4).
    boolean namesUser =
        claims.getClaim(file.userClaim()) != null
            && (!file.userClaim().equals("email") || claims.getClaim("email_verified") != null);
    boolean namesGroups = claims.getClaim(file.groupsClaim()) != null;
    ClaimsSet rest = namesUser && namesGroups ? claims : userInfo(tokens, claims);
    return new Session(
        personIn(namesUser ? claims : rest, namesGroups ? claims : rest, file),
        signOutUrl(redirect, tokens.getIDToken()));
  }

  /// Who the provider says that the caller is. An address and the word that it is verified both
  /// come from `claims`.
  static Person personIn(ClaimsSet claims, ClaimsSet groupClaims, OidcProviderFile file) {
    String user = claims.getStringClaim(file.userClaim());
    // Names in brackets are the cluster's own.
    if (user == null || !Tokens.isValidUser(user) || user.startsWith("(")) {
      throw new HttpProblem(
          403,
          file.name()
              + " gave no usable "
              + file.userClaim()
              + " for you. A name has 1 to %d bytes, and starts with no bracket."
                  .formatted(Author.MAX_USER_BYTES));
    }
    // A provider that says nothing may let its users type any address. Some say it in a string.
    if (file.userClaim().equals("email")
        && !"true".equals(String.valueOf(claims.getClaim("email_verified")))) {
      throw new HttpProblem(403, file.name() + " has not verified your address.");
    }
    String onlyGroup = groupClaims.getStringClaim(file.groupsClaim());
    List<String> groups =
        onlyGroup != null
            ? List.of(onlyGroup)
            : Objects.requireNonNullElse(
                groupClaims.getStringListClaim(file.groupsClaim()), List.of());
    return file.roleOf(groups)
        .map(role -> new Person(user, role, forToken(user, groups)))
        .orElseThrow(() -> new HttpProblem(403, user + " is in no group that may use the desk."));
  }

  /// A group only ever gives access, so somebody in hundreds can still sign in, with the first.
  private static List<String> forToken(String user, List<String> groups) {
    var kept = new ArrayList<>(groups.stream().filter(Tokens::isValidUser).distinct().toList());
    while (!Tokens.fit(kept)) {
      kept.removeLast();
    }
    if (!kept.containsAll(groups)) {
      LoggerFactory.getLogger(OidcProvider.class)
          .warn("The token of {} has only {} of their {} groups", user, kept.size(), groups.size());
    }
    return kept;
  }

  private OIDCTokens redeem(URI redirect, String code, CodeVerifier verifier)
      throws IOException, GeneralException {
    var grant = new AuthorizationCodeGrant(new AuthorizationCode(code), redirect, verifier);
    URI endpoint = metadata.getTokenEndpointURI();
    String secret = file.clientSecret();
    var builder =
        secret == null
            ? new TokenRequest.Builder(endpoint, client, grant)
            : new TokenRequest.Builder(endpoint, authentication(new Secret(secret)), grant);
    TokenResponse response = OIDCTokenResponseParser.parse(send(builder.build().toHTTPRequest()));
    if (!(response instanceof OIDCTokenResponse granted)) {
      String why = response.toErrorResponse().getErrorObject().getCode();
      if (why == null) {
        throw new GeneralException("it sent neither a token nor a reason");
      }
      throw new HttpProblem(403, file.name() + " turned the sign-in down: " + why + ".");
    }
    if (granted.getOIDCTokens().getIDToken() == null) {
      throw new GeneralException("it sent no ID token");
    }
    return granted.getOIDCTokens();
  }

  /// HTTP Basic is the standard's default, so the secret is posted only if Basic is not on offer.
  private ClientAuthentication authentication(Secret secret) {
    List<ClientAuthenticationMethod> offered =
        Objects.requireNonNullElse(metadata.getTokenEndpointAuthMethods(), List.of());
    return offered.contains(ClientAuthenticationMethod.CLIENT_SECRET_POST)
            && !offered.contains(ClientAuthenticationMethod.CLIENT_SECRET_BASIC)
        ? new ClientSecretPost(client, secret)
        : new ClientSecretBasic(client, secret);
  }

  private IDTokenClaimsSet validate(JWT idToken, CodeVerifier verifier) throws IOException {
    try {
      return validator.validate(idToken, nonceOf(verifier));
    } catch (BadJOSEException e) {
      throw new HttpProblem(403, "The ID token is not good: " + e.getMessage() + ".");
    } catch (JOSEException e) {
      throw new IOException("cannot get its keys", e);
    }
  }

  /// Empty if the provider has no such endpoint.
  private ClaimsSet userInfo(OIDCTokens tokens, IDTokenClaimsSet claims)
      throws IOException, GeneralException {
    URI endpoint = metadata.getUserInfoEndpointURI();
    if (endpoint == null) {
      return new ClaimsSet();
    }
    HTTPResponse answer =
        send(new UserInfoRequest(endpoint, tokens.getAccessToken()).toHTTPRequest());
    UserInfo info = UserInfoSuccessResponse.parse(answer).getUserInfo();
    if (info == null) {
      throw new GeneralException("its UserInfo is not plain JSON");
    }
    if (!info.getSubject().equals(claims.getSubject())) {
      throw new HttpProblem(
          403, file.name() + " described another user than the one who signed in.");
    }
    return info;
  }

  private @Nullable String signOutUrl(URI redirect, JWT idToken) {
    URI endpoint = metadata.getEndSessionEndpointURI();
    return endpoint == null
        ? null
        : new LogoutRequest(endpoint, idToken, redirect.resolve("/"), null).toURI().toString();
  }

  /// A provider that is down or overloaded has not turned anybody down, so that is an IOException.
  private static HTTPResponse send(HTTPRequest request) throws IOException {
    request.setConnectTimeout(TIMEOUT_MILLIS);
    request.setReadTimeout(TIMEOUT_MILLIS);
    HTTPResponse response = request.send();
    if (response.getStatusCode() >= 500 || response.getStatusCode() == 429) {
      throw new IOException(request.getURI() + " answered " + response.getStatusCode());
    }
    return response;
  }

  /// A stolen code is then no use without the verifier, even with a provider that ignores PKCE.
  private static Nonce nonceOf(CodeVerifier verifier) {
    return new Nonce(CodeChallenge.compute(CodeChallengeMethod.S256, verifier).getValue());
  }
}
