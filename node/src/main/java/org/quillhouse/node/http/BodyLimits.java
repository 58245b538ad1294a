package org.quillhouse.node.http;

import org.quillhouse.sync.protocol.Protocol;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/// How large a request's body may be. Each [Route] has one of these sizes. Parsed JSON can take
/// thirty times its bytes, so its tokens are counted first.
public final class BodyLimits {
  public static final int SMALL_BYTES = 64 << 10;

  /// Holds a version of 32,768 authors with the longest names, in base64.
  public static final int VERSION_BYTES = 6 << 20;

  /// Holds the longest text that one edit may have, in the widest characters.
  public static final int TEXT_BYTES = 4 * Protocol.MAX_TRANSACTION_CHARACTERS + SMALL_BYTES;

  /// For a route that borrows no memory. They take about 12 MB at worst.
  private static final int MAX_TOKENS = 250_000;

  private static final JsonFactory COUNTER =
      JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES).build();

  private BodyLimits() {}

  /// Throws a 413 for JSON that is too intricate to parse without borrowing memory.
  public static void checkJson(byte[] body) {
    checkTokens(tokensIn(body));
  }

  static void checkTokens(long tokens) {
    if (tokens > MAX_TOKENS) {
      throw new HttpProblem(
          413, "This body has over " + MAX_TOKENS + " names, values and brackets.");
    }
  }

  /// Keeps none of them.
  static long tokensIn(byte[] json) {
    try (JsonParser parser = COUNTER.createParser(ObjectReadContext.empty(), json)) {
      long tokens = 0;
      while (parser.nextToken() != null) {
        tokens++;
      }
      return tokens;
    } catch (JacksonException e) {
      throw HttpProblem.badRequest("The body is not as expected: " + e.getOriginalMessage());
    }
  }
}
