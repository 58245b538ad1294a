package org.quillhouse.node.signin;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.Feature;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.MeterSink;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.token.Tokens;
import org.quillhouse.sync.node.access.UserAction;
import org.quillhouse.sync.node.env.Authenticator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Trades a sign-in at the agency's provider for a token of this cluster.
///
/// The [OidcProviderFile] is read for each request, so it can change without a restart, and a node
/// starts without loading the library or waiting for the provider. These routes need no token, so
/// only a few at a time get as far as the provider.
public final class SignInRoutes implements Feature {
  private static final Logger LOG = LoggerFactory.getLogger(SignInRoutes.class);

  private record Offer(@Nullable String name) {}

  /// The page names its own address, of which the provider has a list.
  private record Beginning(String redirectUri) {}

  private record Return(String redirectUri, String code, String verifier) {}

  private record Me(String user, String role, List<String> groups) {}

  private record Granted(String token, @Nullable String signOutUrl) {}

  @FunctionalInterface
  private interface Step {
    Object take(OidcProviderFile file, OidcProvider provider) throws Exception;
  }

  private final Path path;
  private final Tokens tokens;
  private final SignInLimit limit = new SignInLimit();
  private volatile @Nullable OidcProvider known;

  public SignInRoutes(Path path, Tokens tokens) {
    this.path = path;
    this.tokens = tokens;
  }

  @Override
  public List<Route> routes() {
    return List.of(
        Route.get("/api/me", UserAction.BROWSE, SignInRoutes::me),
        Route.open(
            "/sign-in/provider",
            _ -> ApiResponse.json(new Offer(Files.exists(path) ? file().name() : null))),
        new Route("POST", "/sign-in/begin", null, false, limit.serving(this::begin)),
        new Route("POST", "/sign-in/finish", null, false, limit.serving(this::finish)));
  }

  @Override
  public void addMeters(MeterSink meters) {
    meters.add("sign_ins", "Sign-ins under way or waiting", limit::inFlight);
  }

  private static ApiResponse me(ApiRequest request) {
    Authenticator.Pass pass = Objects.requireNonNull(request.pass());
    String role = pass.role().name().toLowerCase(Locale.ROOT);
    return ApiResponse.json(new Me(pass.user(), role, List.copyOf(pass.groups())));
  }

  private ApiResponse begin(ApiRequest request) {
    URI redirect = address(request.json(Beginning.class).redirectUri());
    boolean afresh = List.of("login").equals(request.query().get("prompt"));
    return withProvider((_, provider) -> provider.begin(redirect, afresh));
  }

  private ApiResponse finish(ApiRequest request) {
    Return back = request.json(Return.class);
    URI redirect = address(back.redirectUri());
    if (back.code() == null
        || back.code().isBlank()
        || back.verifier() == null
        || !back.verifier().matches("[\\w.~-]{43,128}")) {
      throw HttpProblem.badRequest("This needs the provider's code, and the verifier.");
    }
    return withProvider((file, provider) -> {
      OidcProvider.Session session = provider.finish(redirect, back.code(), back.verifier());
      OidcProvider.Person person = session.person();
      LOG.info("{} signed in as {}", person.user(), person.role());
      Duration lifetime = Duration.ofSeconds(file.validForSeconds());
      return new Granted(
          tokens.issue(person.user(), person.role(), person.groups(), lifetime),
          session.signOutUrl());
    });
  }

  private ApiResponse withProvider(Step step) {
    OidcProviderFile file = file();
    try {
      OidcProvider provider = known;
      if (provider == null || !provider.isFrom(file)) {
        provider = new OidcProvider(file);
        known = provider;
      }
      return ApiResponse.json(step.take(file, provider));
    } catch (RuntimeException e) {
      throw e;
    } catch (Exception e) {
      // Its addresses may have changed.
      known = null;
      LOG.warn("Cannot sign in at {}: {}", file.issuer(), e.toString());
      throw HttpProblem.notNow(file.name() + " does not answer as it should.");
    }
  }

  private OidcProviderFile file() {
    if (!Files.exists(path)) {
      throw HttpProblem.notFound("This cluster has no sign-in provider.");
    }
    try {
      return OidcProviderFile.read(path);
    } catch (SetupException e) {
      LOG.warn("{}", e.getMessage());
      throw HttpProblem.notNow("Sign-in is not set up properly; this node's log says why.");
    }
  }

  private static URI address(@Nullable String redirectUri) {
    if (redirectUri == null
        || !redirectUri.matches("https?://([\\w.-]+|\\[[0-9a-f:]+])(:[0-9]+)?/sign-in")) {
      throw HttpProblem.badRequest("The redirectUri is the desk's address, and then /sign-in.");
    }
    return URI.create(redirectUri);
  }
}
