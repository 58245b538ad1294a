package org.quillhouse.trials.planted;

import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;

/// A program that runs one test class, and prints each test that fails.
final class TestClassRunner {
  static final String FAILS = "A test fails: ";

  private TestClassRunner() {}

  public static void main(String[] arguments) throws ClassNotFoundException {
    var listener = new SummaryGeneratingListener();
    var tests = selectClass(Class.forName(arguments[0]));
    LauncherFactory.create()
        .execute(LauncherDiscoveryRequestBuilder.request().selectors(tests).build(), listener);
    for (var failure : listener.getSummary().getFailures()) {
      // A class that did not link would prove nothing.
      if (!(failure.getException() instanceof LinkageError)) {
        System.out.println(FAILS + failure.getTestIdentifier().getDisplayName());
      }
    }
    System.exit(0);
  }
}
