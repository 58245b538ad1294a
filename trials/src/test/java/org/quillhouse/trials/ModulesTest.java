package org.quillhouse.trials;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.net.Socket;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/// Which module may use which. It lives here because only this module sees them all.
class ModulesTest {
  private static final String TEXT = "org.quillhouse.text..";
  private static final String SYNC = "org.quillhouse.sync..";
  private static final String NODE = "org.quillhouse.node..";
  private static final String LAPTOP = "org.quillhouse.laptop..";
  private static final String CLI = "org.quillhouse.cli..";
  private static final String TRIALS = "org.quillhouse.trials..";
  private static final String JDK = "java..";
  private static final String NULLNESS = "org.jspecify..";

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
    usesOnly(SYNC, SYNC, TEXT, JDK, NULLNESS);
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
