package org.quillhouse.cli;

import java.io.IOException;
import java.time.Instant;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.cli.common.CustomerNotes;
import org.quillhouse.cli.common.FolderOption;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.signin.RevocationRoutes;
import org.quillhouse.node.signin.RevocationRoutes.Outcome;
import org.quillhouse.node.token.Tokens;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "revoke",
    description =
        "Voids all of a user's tokens, and ends their connections and a customer's pushes.")
final class RevokeCommand implements Runnable {
  @Spec CommandSpec spec;

  @Mixin FolderOption dir;

  @Parameters(paramLabel = "USER")
  String user;

  @Override
  public void run() {
    if (!Tokens.isValidUser(user)) {
      throw new ParameterException(spec.commandLine(), "a user's name is " + Tokens.USER_RULE);
    }
    // The name is revoked even if it is in doubt: in an emergency that must not wait for an answer.
    Outcome outcome = revoke(dir.folder());
    note(outcome);
    doubtIfUnknown(dir.folder());
    System.out.println("Tokens issued to " + user + " up to " + outcome.revokedAt() + " are void.");
    if (outcome.endsPushes()) {
      System.out.println("Its pushes have ended. `customer set` resumes them where they ended.");
    }
    if (!outcome.unconfirmed().isEmpty()) {
      System.out.println(
          "Will hear of it when they are back: " + String.join(", ", outcome.unconfirmed()));
    }
  }

  /// A restore or a rebuild that loses the revocation would resume a customer's pushes, or bring
  /// back a token that it keeps. Any user may be a customer that polls.
  private void note(Outcome outcome) {
    long second = Instant.parse(outcome.revokedAt()).getEpochSecond();
    try {
      var notes = new CustomerNotes(dir.folder().path());
      boolean isCustomer = outcome.endsPushes() || notes.hasRecordOf(user);
      notes.save(new CustomerNotes.Revoked(Instant.now(), user, second, isCustomer));
    } catch (IOException e) {
      System.err.println("It is revoked, but no restore of an earlier backup will repeat it: " + e);
    }
  }

  private void doubtIfUnknown(ClusterFolder folder) {
    if (folder.tokenHolders().all().contains(user)) {
      return;
    }
    String doubt = "no token for " + user + " was issued from " + folder.path();
    if (!folder.hasProvider()) {
      throw new SetupException(
          doubt
              + "; check the name in its file `users`. Any that were issued elsewhere are now void");
    }
    System.err.println("Note: " + doubt + ". Check that the provider spells the name this way.");
  }

  private Outcome revoke(ClusterFolder folder) {
    try (var admin = new AdminClient(folder)) {
      return admin.order(RevocationRoutes.PATH, new RevocationRoutes.Order(user), 0, Outcome.class);
    }
  }
}
