package org.quillhouse.trials;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/// Marks a test that shows a bug which is still open, and is listed among the known issues. The
/// test states the right behaviour and runs like any other. It counts as passed only if it fails
/// for the reason given, so the suite fails once the bug is gone or the scene has broken.
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
  /// Part of the message of the failure, or of one of its causes.
  String value();
}
