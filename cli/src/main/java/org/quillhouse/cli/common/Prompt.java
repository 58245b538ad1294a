package org.quillhouse.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.Console;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.quillhouse.node.config.SetupException;

/// Asks an operator questions. Anything but `y` or `yes` is a no, and so is the end of the input.
public final class Prompt {
  private final BufferedReader in;
  private final PrintWriter err;

  public Prompt(InputStream in, PrintWriter err) {
    this.in = new BufferedReader(new InputStreamReader(in, UTF_8));
    this.err = err;
  }

  /// Whether a person is there to answer.
  public static boolean isAtTerminal() {
    return Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
  }

  public boolean isYes(String question) {
    err.print(question + " [y/N] ");
    err.flush();
    try {
      String answer = in.readLine();
      if (answer == null) {
        err.println();
        return false;
      }
      return Set.of("y", "yes").contains(answer.strip().toLowerCase(Locale.ROOT));
    } catch (IOException e) {
      throw new SetupException("cannot read the answer", e);
    }
  }
}
