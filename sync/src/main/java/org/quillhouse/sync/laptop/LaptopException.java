package org.quillhouse.sync.laptop;

/// A laptop cannot do what was asked, and has changed nothing. The message is for its user.
public final class LaptopException extends RuntimeException {
  private final boolean isRetryable;

  public LaptopException(String message) {
    this(message, false);
  }

  LaptopException(String message, boolean isRetryable) {
    super(message);
    this.isRetryable = isRetryable;
  }

  /// Whether the same request may succeed later, as once an admin has confirmed a story's list.
  public boolean isRetryable() {
    return isRetryable;
  }
}
