package org.quillhouse.node.config;

import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;

/// Something that an operator has to put right. Its message is one line that says what, and is
/// shown without a stack trace.
public final class SetupException extends RuntimeException {
  public SetupException(String message) {
    super(message);
  }

  public SetupException(String message, Throwable cause) {
    super(message + ": " + firstLine(cause), cause);
  }

  private static String firstLine(Throwable cause) {
    return switch (cause) {
      case NoSuchFileException missing -> missing.getFile() + " does not exist";
      case AccessDeniedException denied -> "no permission for " + denied.getFile();
      default -> String.valueOf(cause.getMessage()).lines().findFirst().orElse("");
    };
  }
}
