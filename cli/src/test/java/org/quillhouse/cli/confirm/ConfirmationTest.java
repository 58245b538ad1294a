package org.quillhouse.cli.confirm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.cli.common.Prompt;
import org.quillhouse.node.config.SetupException;

final class ConfirmationTest {
  private final StringWriter screen = new StringWriter();
  private final List<String> inForce = new ArrayList<>();

  @Test
  void withNothingWaitingItSaysSoAndAsksNothing() {
    decide("", List.of());

    assertThat(screen.toString().lines()).containsExactly("Nothing waits for an admin.");
  }

  @ParameterizedTest
  @ValueSource(strings = {"y\n", " Yes \r\n", "yes"})
  void itShowsAllAndAsksBeforeItPutsAnyInForce(String answer) {
    decide(answer, List.of(proposalOf("wire"), proposalOf("lists")));

    assertThat(inForce).containsExactly("wire", "lists");
    assertThat(screen.toString())
        .containsSubsequence(
            "wire waits", "lists waits", "wire right?", "lists right?", "[y/N]", "wire is done");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\n", "no\n", "yes, but\n", "n\ny\n"})
  void anyAnswerButYesPutsNothingInForce(String answer) {
    assertThatThrownBy(() -> decide(answer, List.of(proposalOf("wire"))))
        .hasMessageContaining("nothing was put in force");
    assertThat(inForce).isEmpty();
  }

  @Test
  void oneKindsFailureFailsTheCommandButKeepsNoOtherWaiting() {
    var failing =
        new Proposal(
            List.of(),
            List.of(),
            () -> {
              throw new SetupException("a record has changed");
            });

    assertThatThrownBy(() -> decide("y", List.of(failing, proposalOf("lists"))))
        .hasMessageContaining("may still wait: a record has changed");
    assertThat(inForce).containsExactly("lists");
  }

  @Test
  void aKindThatCannotTellIsNeverSaidToHaveNothingWaiting() {
    var confirmation = new Confirmation(new PrintWriter(screen, true), _ -> true);

    assertThatThrownBy(() ->
            confirmation.decide(
                List.of("wire"),
                _ -> {
                  throw new SetupException("no node could answer");
                }))
        .hasMessageContaining("no node could answer");
    assertThat(screen.toString()).isEmpty();
  }

  private Proposal proposalOf(String kind) {
    return new Proposal(
        List.of(kind + " waits"),
        List.of(kind + " right?"),
        () -> {
          inForce.add(kind);
          return kind + " is done";
        });
  }

  private void decide(String typed, List<Proposal> proposals) {
    var out = new PrintWriter(screen, true);
    var prompt = new Prompt(new ByteArrayInputStream(typed.getBytes(UTF_8)), out);
    new Confirmation(out, prompt::isYes).decide(proposals, Optional::of);
  }
}
