package org.chainmail.device;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** What keeps the core replayable from a seed, fit for a browser, and readable in one direction. */
class DeviceRulesTest {
  private static final JavaClasses MODULE =
      new ClassFileImporter()
          .withImportOption(location -> !location.contains("test-classes"))
          .importPackages("org.chainmail.device", "org.chainmail.client");

  private static final Pattern OUTSIDE_WORLD =
      Pattern.compile(
          "java\\.lang\\.System\\.(nanoTime|currentTimeMillis).*|java\\.time\\.\\w+\\.(now|system).*|java\\.lang\\.Thread\\..*"
              + "|java\\.util\\.(Random|SplittableRandom|IdentityHashMap)\\..*|java\\.lang\\.Math\\.random.*|java\\.security\\.SecureRandom\\..*"
              + "|java\\.util\\.concurrent\\.(\\w*Future|Executor\\w*|ThreadLocalRandom)\\..*|.*\\.parallel(Stream)?\\(.*"
              + "|.*\\.Entropy\\..*|.*\\.SendId\\.random\\(\\)|java\\.util\\.(Set|Map)\\.copyOf.*");

  @Test
  void timeAndChanceComeOnlyFromTheHost() {
    noClasses()
        .that()
        .haveNameNotMatching(".*\\.(Entropy|SendId)")
        .should()
        .accessTargetWhere(
            DescribedPredicate.describe(
                "reads a clock, draws by itself, or uses a thread, a future or a salted order",
                (JavaAccess<?> access) ->
                    OUTSIDE_WORLD.matcher(access.getTarget().getFullName()).matches()))
        .check(MODULE);
  }

  @Test
  void thereIsNoSocketFileOrDatabase() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.net..", "java.nio.file..", "java.nio.channels..", "java.sql..")
        .check(MODULE);
  }
}
