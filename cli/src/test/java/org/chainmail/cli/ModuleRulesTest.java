package org.chainmail.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.chainmail.client.Message;
import org.chainmail.client.content.Content;
import org.chainmail.frames.channel.Greeting;
import org.chainmail.frames.channel.SealedFrames;
import org.chainmail.protocol.crypto.Primitives;
import org.junit.jupiter.api.Test;

/**
 * Which module may use what. This module is built last, so all the others are on its class path.
 */
class ModuleRulesTest {
  private static final List<String> MODULES =
      List.of(
          "protocol",
          "wire",
          "storage",
          "bucket",
          "consensus",
          "client",
          "examples",
          "authority",
          "scim",
          "witness",
          "relay",
          "page",
          "app",
          "connectors",
          "cluster",
          "cli",
          "lab");

  /** The servers, and everything that they are built from. */
  private static final String[] SERVER_SIDE =
      packages(
          List.of(
              "protocol",
              "wire",
              "storage",
              "bucket",
              "consensus",
              "authority",
              "scim",
              "witness",
              "relay"));

  private static final Pattern DECRYPTS =
      Pattern.compile(
          "javax\\.crypto\\.(Cipher.*|KEM.*|KeyAgreement|SealedObject)"
              + "|org\\.conscrypt\\.Hpke.*"
              + "|org\\.bouncycastle\\.crypto\\.(engines|modes|hpke|agreement)\\..*");

  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("test-classes"))
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("org.chainmail");

  @Test
  void eachModuleUsesOnlyThoseBeforeIt() {
    for (int later = 1; later < MODULES.size(); later++) {
      noClasses()
          .that()
          .resideInAnyPackage(packages(MODULES.subList(0, later)))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(packages(List.of(MODULES.get(later))))
          .check(PRODUCT);
    }
  }

  /**
   * One reference is let through, because no layout can turn it round. The manual shows both {@code
   * message.content()} and calls of the package {@code content} that take messages.
   */
  @Test
  void noPackagesFormACycle() {
    slices()
        .assignedFrom(new PackagesOfEachJar())
        .should()
        .beFreeOfCycles()
        .ignoreDependency(Message.class, Content.class)
        .check(PRODUCT);
  }

  @Test
  void onlyThePackagesThatTheManualNamesAreInTwoJars() {
    SetMultimap<String, String> jarsByPackage = HashMultimap.create();
    PRODUCT.forEach(type -> jarsByPackage.put(type.getPackageName(), jarOf(type)));

    assertThat(Maps.filterValues(jarsByPackage.asMap(), jars -> jars.size() > 1))
        .containsOnlyKeys("org.chainmail.client", "org.chainmail.client.content");
  }

  @Test
  void serversCannotReachCodeThatDecrypts() {
    noClasses()
        .that()
        .resideInAnyPackage(SERVER_SIDE)
        .and()
        .doNotBelongToAnyOf(Primitives.class)
        .should()
        .dependOnClassesThat(
            resideInAnyPackage(packages(List.of("client", "page", "app")))
                .or(describe("decrypt", (JavaClass c) -> DECRYPTS.matcher(c.getName()).matches())))
        .check(PRODUCT);
  }

  @Test
  void theOnlyThingThatServersDecryptIsTheirOwnConnections() {
    noClasses()
        .that()
        .resideInAnyPackage(SERVER_SIDE)
        .and()
        .doNotBelongToAnyOf(SealedFrames.class, Greeting.class)
        .should()
        .accessTargetWhere(
            describe(
                "it decrypts",
                access ->
                    access.getTargetOwner().isEquivalentTo(Primitives.class)
                        && access.getName().matches("aesGcmDecrypt|chaChaPolyDecrypt|hpkeOpen")))
        .check(PRODUCT);
  }

  @Test
  void theProtocolHasNoSocketsFilesOrClock() {
    noClasses()
        .that()
        .resideInAPackage("org.chainmail.protocol..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.net..", "java.nio.file..", "java.nio.channels..", "io.netty..")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(Instant.class, "now")
        .check(PRODUCT);
  }

  @Test
  void nothingWaitsForAProcessByItsIdAlone() {
    noClasses()
        .should()
        .callMethod(Process.class, "onExit")
        .orShould()
        .callMethod(ProcessHandle.class, "onExit")
        .check(PRODUCT);
  }

  @Test
  void onlyConsensusKnowsTheRaftLibrary() {
    noClasses()
        .that()
        .resideOutsideOfPackage("org.chainmail.consensus..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("com.alipay..")
        .check(PRODUCT);
  }

  private static final class PackagesOfEachJar implements SliceAssignment {
    @Override
    public SliceIdentifier getIdentifierOf(JavaClass type) {
      return type.getPackageName().startsWith("org.chainmail")
          ? SliceIdentifier.of(type.getPackageName(), jarOf(type))
          : SliceIdentifier.ignore();
    }

    @Override
    public String getDescription() {
      return "the packages of each jar";
    }
  }

  private static String jarOf(JavaClass type) {
    String uri = type.getBaseComponentType().getSource().orElseThrow().getUri().toString();
    return uri.substring(0, uri.lastIndexOf(type.getPackageName().replace('.', '/')));
  }

  /** The library's values are in the device's module, and wire's generated frames in frames. */
  private static String[] packages(List<String> modules) {
    return modules.stream()
        .flatMap(
            name ->
                switch (name) {
                  case "client" -> Stream.of("device", name);
                  case "wire" -> Stream.of("frames", name);
                  default -> Stream.of(name);
                })
        .map(name -> "org.chainmail." + name + "..")
        .toArray(String[]::new);
  }
}
