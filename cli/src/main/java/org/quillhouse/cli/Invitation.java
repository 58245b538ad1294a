package org.quillhouse.cli;

import java.time.InstantSource;
import java.util.List;
import org.quillhouse.node.config.ClusterFile;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.token.Tokens;
import org.quillhouse.sync.UserRole;

/// What `up` prints once its cluster runs: sign-in links for two users on stdout, and on stderr how
/// to use them.
final class Invitation {
  private static final String COLLEAGUE = "colleague";

  private Invitation() {}

  static void print(ClusterFolder folder) {
    String login = System.getProperty("user.name", "");
    String you = Tokens.isValidUser(login) && !login.equals(COLLEAGUE) ? login : "admin";
    folder.tokenHolders().add(List.of(you, COLLEAGUE));
    ClusterFile cluster = folder.clusterFile();
    var tokens = new Tokens(folder.secret(), InstantSource.system());
    if (cluster.ca() != null) {
      System.err.print(howToTrust(cluster.ca()));
    }
    // A browser keeps one user for each origin, so links to two nodes work side by side.
    String first = cluster.nodes().get(0).url() + "/#token=";
    String second = cluster.nodes().get(1).url() + "/#token=";
    System.err.printf("%nOpen this link to sign in as %s, an admin:%n", you);
    System.out.println(first + tokens.issue(you, UserRole.ADMIN, TokenCommand.LIFETIME));
    System.err.printf("%nOpen this one beside it, as %s, an editor:%n", COLLEAGUE);
    System.out.println(second + tokens.issue(COLLEAGUE, UserRole.EDITOR, TokenCommand.LIFETIME));
    System.err.printf("%nCtrl-C stops the cluster.%n");
  }

  private static String howToTrust(String ca) {
    return """

    The cluster has its own certificate authority. Copy this file to each device that joins:
      %s
    and trust it there:
      Chrome, Edge   Settings > Privacy and security > Security > Manage certificates
      Firefox        Settings > Privacy & Security > View Certificates > Authorities > Import
      macOS          open it in Keychain Access, and choose Always Trust
      iPhone, iPad   install its profile, then Settings > General > About > Certificate Trust Settings
      Android        Settings > Security > Encryption & credentials > Install a certificate > CA
    The device will then trust whatever ca.key signs, so remove it when you are done.
    """
        .formatted(ca);
  }
}
