package org.quillhouse.node.signin;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.http.Hatch;
import org.quillhouse.node.http.Problem;
import org.quillhouse.node.http.Request;
import org.quillhouse.node.http.Response;
import org.quillhouse.node.http.Route;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Trades a sign-in at the agency's provider for a token of this cluster.
///
/// The [ProviderFile] is read for each request, so it can change without a restart, and a node
/// starts without loading the library or waiting for the provider. Strangers can call these routes,
/// so only a few at a time get as far as the provider.
public final class SignInRoutes {
  private static final Logger LOG = LoggerFactory.getLogger(SignInRoutes.class);

  /// Those who sign in have no token yet, so they count as one user, who has half of these.
  private static final int MAX_UNDER_WAY = 32;

  private record Offer(@Nullable String name) {}

  /// The page names its own address, of which the provider has a list.
  private record Beginning(String redirectUri) {}

  private record Return(String redirectUri, String code, String verifier) {}

  private record Granted(String token) {}

  @FunctionalInterface
  private interface Step {
    Object take(ProviderFile file, Provider provider) throws Exception;
  }

  private final Path path;
  private final Tokens tokens;
  private final Hatch hatch = new Hatch(MAX_UNDER_WAY);
  private volatile @Nullable Provider known;

  public SignInRoutes(Path path, Tokens tokens) {
    this.path = path;
    this.tokens = tokens;
  }

  public List<Route> routes() {
    return List.of(
        Route.open(
            "/sign-in/provider",
            _ -> Response.json(new Offer(Files.exists(path) ? file().name() : null))),
        new Route("POST", "/sign-in/begin", null, hatch.serving(this::begin)),
        new Route("POST", "/sign-in/finish", null, hatch.serving(this::finish)));
  }

  /// Under way or waiting. Any thread may ask.
  public int requests() {
    return hatch.crowd();
  }

  private Response begin(Request request) {
    URI redirect = address(request.json(Beginning.class).redirectUri());
    return withProvider((_, provider) -> provider.begin(redirect));
  }

  private Response finish(Request request) {
    Return back = request.json(Return.class);
    URI redirect = address(back.redirectUri());
    if (back.code() == null
        || back.code().isBlank()
        || back.verifier() == null
        || !back.verifier().matches("[\\w.~-]{43,128}")) {
      throw Problem.badRequest("This needs the provider's code, and the verifier.");
    }
    return withProvider((file, provider) -> {
      Provider.Person person = provider.finish(redirect, back.code(), back.verifier());
      LOG.info("{} signed in as {}", person.user(), person.role());
      Duration lifetime = Duration.ofSeconds(file.validForSeconds());
      return new Granted(tokens.issue(person.user(), person.role(), lifetime));
    });
  }

  private Response withProvider(Step step) {
    ProviderFile file = file();
    try {
      Provider provider = known;
      if (provider == null || !provider.isFrom(file)) {
        provider = new Provider(file);
        known = provider;
      }
      return Response.json(step.take(file, provider));
    } catch (RuntimeException e) {
      throw e;
    } catch (Exception e) {
      // Its addresses may have changed.
      known = null;
      LOG.warn("Cannot sign in at {}: {}", file.issuer(), e.toString());
      throw Problem.notNow(file.name() + " does not answer as it should.");
    }
  }

  private ProviderFile file() {
    if (!Files.exists(path)) {
      throw Problem.notFound("This cluster has no sign-in provider.");
    }
    try {
      return ProviderFile.read(path);
    } catch (SetupException e) {
      LOG.warn("{}", e.getMessage());
      throw Problem.notNow("Sign-in is not set up properly; this node's log says why.");
    }
  }

  private static URI address(@Nullable String redirectUri) {
    if (redirectUri == null
        || !redirectUri.matches("https?://([\\w.-]+|\\[[0-9a-f:]+])(:[0-9]+)?/sign-in")) {
      throw Problem.badRequest("The redirectUri is the desk's address, and then /sign-in.");
    }
    return URI.create(redirectUri);
  }
}
