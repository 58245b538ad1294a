package org.quillhouse.node.signin;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.GeneralException;
import com.nimbusds.oauth2.sdk.ResponseType;
import com.nimbusds.oauth2.sdk.Scope;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.TokenResponse;
import com.nimbusds.oauth2.sdk.auth.ClientSecretBasic;
import com.nimbusds.oauth2.sdk.auth.Secret;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.oauth2.sdk.id.State;
import com.nimbusds.oauth2.sdk.pkce.CodeChallenge;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.openid.connect.sdk.AuthenticationRequest;
import com.nimbusds.openid.connect.sdk.Nonce;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponse;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponseParser;
import com.nimbusds.openid.connect.sdk.claims.ClaimsSet;
import com.nimbusds.openid.connect.sdk.claims.IDTokenClaimsSet;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import com.nimbusds.openid.connect.sdk.validators.IDTokenValidator;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.token.Tokens;
import org.quillhouse.sync.UserRole;

/// The code flow with PKCE, against one provider. It remembers nothing about a sign-in: the browser
/// keeps the verifier, and the nonce follows from that, so any node can finish what another began.
/// Any thread may call it, and waits for the provider.
final class OidcProvider {
  private static final int TIMEOUT_MILLIS = 5_000;
  private static final int MAX_KEYS_BYTES = 256 << 10;

  /// Where to send the browser, and what it must keep until it is back.
  record AuthorizationRequest(String url, String state, String verifier) {}

  record Person(String user, UserRole role) {}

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

  AuthorizationRequest begin(URI redirect) {
    var verifier = new CodeVerifier();
    var state = new State();
    URI url =
        new AuthenticationRequest.Builder(
                ResponseType.CODE, Scope.parse("openid " + file.scope()), client, redirect)
            .endpointURI(metadata.getAuthorizationEndpointURI())
            .state(state)
            .nonce(nonceOf(verifier))
            .codeChallenge(verifier, CodeChallengeMethod.S256)
            .build()
            .toURI();
    return new AuthorizationRequest(url.toString(), state.getValue(), verifier.getValue());
  }

  Person finish(URI redirect, String code, String verifier) throws IOException, GeneralException {
    return personIn(redeem(redirect, code, new CodeVerifier(verifier)), file);
  }

  /// Who a valid ID token says that the caller is.
  static Person personIn(ClaimsSet claims, OidcProviderFile file) {
    String user = claims.getStringClaim(file.userClaim());
    // Names in brackets are the cluster's own.
    if (user == null || !Tokens.isValidUser(user) || user.startsWith("(")) {
      throw new HttpProblem(403, file.name() + " gave no usable " + file.userClaim() + " for you.");
    }
    // A provider that says nothing may let its users type any address. Some say it in a string.
    if (file.userClaim().equals("email")
        && !"true".equals(String.valueOf(claims.getClaim("email_verified")))) {
      throw new HttpProblem(403, file.name() + " has not verified your address.");
    }
    String onlyGroup = claims.getStringClaim(file.groupsClaim());
    List<String> groups =
        onlyGroup != null
            ? List.of(onlyGroup)
            : Objects.requireNonNullElse(claims.getStringListClaim(file.groupsClaim()), List.of());
    return file.roleOf(groups)
        .map(role -> new Person(user, role))
        .orElseThrow(() -> new HttpProblem(403, user + " is in no group that may use the desk."));
  }

  private IDTokenClaimsSet redeem(URI redirect, String code, CodeVerifier verifier)
      throws IOException, GeneralException {
    var grant = new AuthorizationCodeGrant(new AuthorizationCode(code), redirect, verifier);
    URI endpoint = metadata.getTokenEndpointURI();
    String secret = file.clientSecret();
    var builder =
        secret == null
            ? new TokenRequest.Builder(endpoint, client, grant)
            : new TokenRequest.Builder(
                endpoint, new ClientSecretBasic(client, new Secret(secret)), grant);
    HTTPRequest request = builder.build().toHTTPRequest();
    request.setConnectTimeout(TIMEOUT_MILLIS);
    request.setReadTimeout(TIMEOUT_MILLIS);
    TokenResponse response = OIDCTokenResponseParser.parse(request.send());
    if (!(response instanceof OIDCTokenResponse granted)) {
      String why = response.toErrorResponse().getErrorObject().getCode();
      throw new HttpProblem(403, file.name() + " turned the sign-in down: " + why + ".");
    }
    if (granted.getOIDCTokens().getIDToken() == null) {
      throw new GeneralException("it sent no ID token");
    }
    try {
      return validator.validate(granted.getOIDCTokens().getIDToken(), nonceOf(verifier));
    } catch (BadJOSEException e) {
      throw new HttpProblem(403, "The ID token is not good: " + e.getMessage() + ".");
    } catch (JOSEException e) {
      throw new IOException("cannot get its keys", e);
    }
  }

  /// A stolen code is then no use without the verifier, even with a provider that ignores PKCE.
  private static Nonce nonceOf(CodeVerifier verifier) {
    return new Nonce(CodeChallenge.compute(CodeChallengeMethod.S256, verifier).getValue());
  }
}
