package org.quillhouse.trials;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;

/// Runs the tests that are marked as a [KnownBug].
final class ExpectedFailure implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context) {
    require(call.getExecutable().getAnnotation(KnownBug.class).value(), test::proceed);
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context) {
    interceptTestMethod(test, call, context);
  }

  /// Returns only if `test` fails for `reason`. A failed assumption is no way out.
  static void require(String reason, Executable test) {
    if (reason.isBlank()) {
      throw new AssertionError("A known bug must name the reason why its test fails.");
    }
    try {
      test.execute();
    } catch (Throwable failure) {
      for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
        if (String.valueOf(cause.getMessage()).contains(reason)) {
          return;
        }
      }
      throw new AssertionError("This test should have failed with: " + reason, failure);
    }
    throw new AssertionError(
        "This known bug no longer shows. Remove @KnownBug, and its line in the known issues.");
  }
}
