package org.quillhouse.trials;

import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.assignableTo;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.name;
import static com.tngtech.archunit.core.domain.properties.HasOwner.Predicates.With.owner;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.net.Socket;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/// Which module and which package may use which. It lives here because only this module sees them
/// all.
class ModulesTest {
  private static final String TEXT = "org.quillhouse.text..";
  private static final String SYNC = "org.quillhouse.sync..";
  private static final String NODE = "org.quillhouse.node..";
  private static final String LAPTOP = "org.quillhouse.laptop..";
  private static final String CLI = "org.quillhouse.cli..";
  private static final String TRIALS = "org.quillhouse.trials..";
  private static final String JDK = "java..";
  private static final String NULLNESS = "org.jspecify..";

  /// Every package. Within a module, one may use only those that come after it.
  private static final List<String> ORDER =
      List.of(
          "text.format",
          "text",
          "text.order",
          "text.history",
          "text.codec",
          "text.edit",
          "sync.node",
          "sync.node.feature",
          "sync.node.session",
          "sync.node.ranges",
          "sync.node.story",
          "sync.node.serving",
          "sync.node.saving",
          "sync.node.following",
          "sync.node.copying",
          "sync.node.memory",
          "sync.node.returns",
          "sync.node.cluster",
          "sync.node.quorum",
          "sync.node.pacing",
          "sync.node.replica",
          "sync.node.storage",
          "sync.node.access",
          "sync.node.env",
          "sync.laptop",
          "sync.laptop.connection",
          "sync.laptop.store",
          "sync.ledger",
          "sync.quota",
          "sync.protocol",
          "sync",
          "node",
          "node.membership",
          "node.membership.zookeeper",
          "node.purge",
          "node.search",
          "node.search.index",
          "node.delivery",
          "node.signoff",
          "node.signoff.customer",
          "node.signoff.feed",
          "node.signoff.item",
          "node.access",
          "node.put",
          "node.ninjs",
          "node.topics",
          "node.ledger",
          "node.api",
          "node.archive",
          "node.backup",
          "node.signin",
          "node.orders",
          "node.http",
          "node.token",
          "node.net.client",
          "node.net.peer",
          "node.net",
          "node.disk",
          "node.config",
          "laptop",
          "cli",
          "cli.cluster",
          "cli.archive",
          "cli.backup",
          "cli.confirm",
          "cli.delivery",
          "cli.keys",
          "cli.laptops",
          "cli.scripts",
          "cli.common",
          "trials",
          "trials.planted",
          "trials.results",
          "trials.bench",
          "trials.bench.key",
          "trials.bench.load",
          "trials.bench.fixture",
          "trials.bench.harness",
          "trials.bench.relay",
          "trials.bench.text",
          "trials.cost",
          "trials.faults",
          "trials.faults.nemesis",
          "trials.faults.nemesis.laptop",
          "trials.faults.workload",
          "trials.faults.rig",
          "trials.faults.check",
          "trials.faults.watchers",
          "trials.faults.history",
          "trials.bench.light",
          "trials.bench.socket",
          "trials.attacks",
          "trials.model",
          "trials.simulator",
          "trials.simulator.actors",
          "trials.simulator.oracle",
          "trials.simulator.world",
          "trials.cluster");

  private static final JavaClasses CODE =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("org.quillhouse");

  @Test
  void theTextUsesOnlyTheJdk() {
    usesOnly(TEXT, TEXT, JDK, NULLNESS);
  }

  @Test
  void theProtocolUsesOnlyTheText() {
    usesOnly(SYNC, SYNC, TEXT, JDK, "javax.crypto..", NULLNESS);
  }

  @Test
  void theEdgesUseNothingAboveOrBesideThem() {
    neverUses(NODE, LAPTOP, CLI, TRIALS);
    neverUses(LAPTOP, NODE, CLI, TRIALS);
    neverUses(CLI, TRIALS);
  }

  @Test
  void theCoreIsHandedItsClockRandomnessDiskAndNetwork() {
    noClasses()
        .that()
        .resideInAnyPackage(TEXT, SYNC)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.nio.file..", "java.nio.channels..", "java.net.http..")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Thread.class, Socket.class, SecureRandom.class)
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(Instant.class, "now")
        .orShould()
        .callConstructor(Random.class)
        .orShould()
        .callConstructor(SplittableRandom.class)
        .check(CODE);
  }

  @Test
  void everyPackageHasAPlaceInTheOrder() {
    assertThat(CODE.stream().map(ModulesTest::packageOf).collect(toSet()))
        .containsExactlyInAnyOrderElementsOf(ORDER);
  }

  @Test
  void aPackageUsesOnlyThoseAfterItInItsModule() {
    assertThat(
            CODE.stream()
                .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
                .filter(use -> pointsUp(use.getOriginClass(), use.getTargetClass()))
                .map(use -> use.getDescription()))
        .isEmpty();
  }

  @Test
  void noPackagesFormACycle() {
    slices().matching("org.quillhouse.(**)").should().beFreeOfCycles().check(CODE);
  }

  @Test
  void theNodeAndTheLaptopShareOnlyTheProtocol() {
    neverUses("org.quillhouse.sync.node..", "org.quillhouse.sync.laptop..");
    neverUses("org.quillhouse.sync.laptop..", "org.quillhouse.sync.node..");
  }

  /// The others start the node, steer its shards, or report on it.
  @Test
  void featuresAreHandedPortsAndNotTheNode() {
    noClasses()
        .that()
        .resideInAPackage(NODE)
        .and()
        .resideOutsideOfPackages("org.quillhouse.node", "..node.membership")
        .and()
        .haveNameNotMatching(".*\\.(HealthRoutes|NodeStatus)")
        .should()
        .dependOnClassesThat()
        .haveFullyQualifiedName("org.quillhouse.sync.node.Node")
        .check(CODE);
  }

  /// Those that are named only warm up or stop the node, wrap a library's own life cycle, or end
  /// with one request or one copy. The indexer starts again by itself.
  @Test
  void lastingWorkOfANodeIsAChore() {
    noClasses()
        .that()
        .resideInAPackage(NODE)
        .and()
        .haveNameNotMatching(
            ".*\\.(Chores|Server|Niceness|SpareCarriers|Membership|HelixConnection|ZooKeeperSession"
                + "|HostResolver|ArchivingCopier|Indexer)(\\$.*)?")
        .should()
        .callMethodWhere(
            target(name("start")).and(target(owner(assignableTo(Thread.Builder.class)))))
        .check(CODE);
  }

  @Test
  void theOrderOfTheTextIsHiddenButForItsListener() {
    classes()
        .that()
        .resideInAPackage("org.quillhouse.text.order")
        .and()
        .doNotHaveSimpleName("ChangeListener")
        .should()
        .onlyHaveDependentClassesThat()
        .resideInAPackage(TEXT)
        .check(CODE);
  }

  @Test
  void thePartsOfAStoryKeepTheirFieldsToThemselves() {
    fields()
        .that()
        .areDeclaredInClassesThat()
        .resideInAPackage("..sync.node.[story|serving|saving|following|copying|memory]")
        .and()
        .areDeclaredInClassesThat()
        .areTopLevelClasses()
        .and()
        .areNotStatic()
        .should()
        .bePrivate()
        .check(CODE);
  }

  @Test
  void noTwoClassesShareAName() {
    assertThat(
            CODE.stream()
                .filter(JavaClass::isTopLevelClass)
                .map(JavaClass::getSimpleName)
                .filter(name -> !name.equals("package-info")))
        .doesNotHaveDuplicates();
  }

  private static boolean pointsUp(JavaClass user, JavaClass used) {
    int place = ORDER.indexOf(packageOf(used));
    return place >= 0
        && place < ORDER.indexOf(packageOf(user))
        && moduleOf(user).equals(moduleOf(used));
  }

  private static String packageOf(JavaClass type) {
    return type.getPackageName().replace("org.quillhouse.", "");
  }

  private static String moduleOf(JavaClass type) {
    return packageOf(type).split("\\.", 2)[0];
  }

  private static void usesOnly(String module, String... allowed) {
    classes()
        .that()
        .resideInAPackage(module)
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage(allowed)
        .check(CODE);
  }

  private static void neverUses(String module, String... others) {
    noClasses()
        .that()
        .resideInAPackage(module)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(others)
        .check(CODE);
  }
}
