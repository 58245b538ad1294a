package org.quillhouse.sync.laptop;

/// A laptop cannot do what was asked, and has changed nothing. The message is for its user.
public final class LaptopException extends RuntimeException {
  public LaptopException(String message) {
    super(message);
  }
}
