package org.quillhouse.laptop;

import java.util.Base64;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/// Reads whom a token names, without checking it: that is for a node, and a laptop has to know its
/// user when it has no node.
public final class TokenUser {
  private TokenUser() {}

  /// The token's subject, or "" if it is not a token at all.
  public static String of(String token) {
    String[] parts = token.split("\\.", -1);
    if (parts.length != 3) {
      return "";
    }
    try {
      byte[] claims = Base64.getUrlDecoder().decode(parts[1]);
      return JsonMapper.shared().readTree(claims).path("sub").stringValue("");
    } catch (IllegalArgumentException | JacksonException _) {
      return "";
    }
  }
}
