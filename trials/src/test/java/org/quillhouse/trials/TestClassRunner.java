package org.quillhouse.trials;

import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import org.junit.platform.launcher.MethodFilter;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;

/// A program that runs one test class without Maven, and prints each test that fails. A second
/// argument chooses methods, as in `aNodeThat*`. It exits with 0 if some passed and none failed.
public final class TestClassRunner {
  public static final String FAILS = "A test fails: ";

  private TestClassRunner() {}

  public static void main(String[] arguments) throws ClassNotFoundException {
    var request =
        LauncherDiscoveryRequestBuilder.request()
            .selectors(selectClass(Class.forName(arguments[0])));
    if (arguments.length > 1) {
      request.filters(
          MethodFilter.includeMethodNamePatterns(".*#" + arguments[1].replace("*", ".*")));
    }
    var listener = new SummaryGeneratingListener();
    LauncherFactory.create().execute(request.build(), listener);

    var summary = listener.getSummary();
    for (var failure : summary.getFailures()) {
      // A class that did not link would prove nothing of a planted bug.
      if (!(failure.getException() instanceof LinkageError)) {
        System.out.println(FAILS + failure.getTestIdentifier().getDisplayName());
      }
      failure.getException().printStackTrace(System.out);
    }
    System.exit(summary.getTestsSucceededCount() > 0 && summary.getFailures().isEmpty() ? 0 : 1);
  }
}
