package org.quillhouse.laptop;

import java.util.function.Consumer;

/// Keeps a program's exceptions out of the laptop, which calls it in the middle of a change.
final class Callbacks {
  private static final System.Logger LOG = System.getLogger(Callbacks.class.getName());

  private Callbacks() {}

  static <T> void tell(T listener, Consumer<T> event) {
    try {
      event.accept(listener);
    } catch (Exception | AssertionError | LinkageError | StackOverflowError e) {
      LOG.log(System.Logger.Level.ERROR, "a listener has failed, and the laptop goes on", e);
    }
  }
}
