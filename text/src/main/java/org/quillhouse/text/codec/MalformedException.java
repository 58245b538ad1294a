package org.quillhouse.text.codec;

/// Bytes that no correct peer would have written. Decoders throw nothing else.
public final class MalformedException extends RuntimeException {
  public MalformedException(String message) {
    super(message);
  }

  public MalformedException(String message, Throwable cause) {
    super(message, cause);
  }
}
