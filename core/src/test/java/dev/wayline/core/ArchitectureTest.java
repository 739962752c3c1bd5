package dev.wayline.core;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaMethodCall;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import dev.wayline.core.async.TaskScope;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Loop;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.CommandSender;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.runtime.RootView;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The deterministic simulation is only valid while the core gets everything through its ports. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.wayline.core");

  @Test
  void coreUsesNoSystemTimeOrAmbientRandomness() {
    noClasses()
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Math.class, "random")
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching("java\\..*Random|java\\.util\\.(UUID|Date|Calendar)")
        .check(CLASSES);
  }

  @Test
  void onlySchedulesUseTheCalendarAndNoneItsClock() {
    noClasses()
        .that()
        .doNotHaveSimpleName("Occurrences")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.time..", "com.cronutils..")
        .check(CLASSES);
    noClasses()
        .should()
        .accessTargetWhere(
            DescribedPredicate.describe(
                "the system's clock or time zone",
                access ->
                    access.getTargetOwner().getPackageName().startsWith("java.time")
                        && access.getName().matches("now|system.*|tick.*|dateNow")))
        .check(CLASSES);
  }

  @Test
  void coreUsesNoThreadsOrIo() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.lang\\.(Thread.*|Process.*|Runtime)|java\\.util\\.Timer|java\\.io\\.File.*"
                + "|java\\.util\\.concurrent\\.(?!atomic|ConcurrentHashMap).*"
                + "|java\\.(net|nio\\.file|nio\\.channels)\\..*|io\\.(netty|grpc)\\..*")
        .check(CLASSES);
  }

  @Test
  void packagesHaveNoCycles() {
    slices().matching("dev.wayline.core.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  /** Each row is a package, and the subpackages of its parent that it may import. */
  @ParameterizedTest
  @CsvSource({
    "queue, storage, ''",
    "queue, scaling, storage",
    "queue, partition, storage|scaling",
    "queue, relay, storage|scaling|partition",
    "queue, delivery, storage|scaling|partition|relay",
    "queue, enqueue, storage|scaling|partition|relay|delivery",
    "queue, admin, storage|scaling|partition|relay|delivery",
    "cluster, placement, ''",
    "cluster, health, placement",
    "cluster, membership, placement|health"
  })
  void subpackageImportsOnlyLowerLayers(String parent, String subpackage, String allowedNames) {
    String prefix = "dev.wayline.core." + parent + ".";
    noClasses()
        .that()
        .resideInAPackage(prefix + subpackage)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            Pattern.quote(prefix) + "(?!(" + subpackage + "|" + allowedNames + ")\\.).*")
        .check(CLASSES);
  }

  /** The exceptions are the runtime's side of these packages: they load, assemble and send. */
  @Test
  void rulesCauseEffectsOnlyThroughTheBuffer() {
    noClasses()
        .that()
        .resideInAnyPackage("..core.queue..", "..core.task..", "..core.key..")
        .and()
        .haveNameNotMatching(
            ".*\\.(Partitions|PartitionMachine|PartitionImporter|ItemStager|KeyClient|KeyWriter)(\\$.*)?")
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(Root.class, Call.class, CommandSender.class, TaskScope.class, Loop.class)
        .orShould()
        .callMethod(RootView.class, "getStorage")
        .check(CLASSES);
  }

  /** {@code relay} and {@code scaling} choose partitions, which is what a layout is for. */
  @Test
  void rulesDoNotKnowTheLayout() {
    DescribedPredicate<JavaMethodCall> asksForLayout =
        DescribedPredicate.describe(
            "the layout or the kind of a root",
            call ->
                call.getName().matches("isPacked|isInEveryShard|getShardCount|isSingleKey|localKey")
                    || (call.getName().equals("kind")
                        && call.getTargetOwner().isEquivalentTo(RootId.class)));
    noClasses()
        .that()
        .resideInAnyPackage("..core.queue.*", "..core.task..", "..core.key..")
        .and()
        .resideOutsideOfPackages("..relay", "..scaling")
        .and()
        .haveNameNotMatching(".*\\.(ItemStager|KeyClient|KeyWriter|KeyRow)(\\$.*)?")
        .should()
        .callMethodWhere(asksForLayout)
        .check(CLASSES);
  }

  @Test
  void classesHaveNoCycles() {
    slices().assignedFrom(new SourceFiles()).should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void onlyMigrationReadsWhatEarlierReleasesStored() {
    DescribedPredicate<JavaMethodCall> readsOldField =
        DescribedPredicate.describe(
            "a field of a release before 0.4.0",
            call ->
                call.getName()
                    .matches(
                        "(get|has)(V1.*|StorageVersion|LegacyAddresses.*)|getKeyLock|withFormatVersion"));
    noClasses()
        .that()
        .resideOutsideOfPackages("..migration..", "..proto..")
        .should()
        .callMethodWhere(readsOldField)
        .check(CLASSES);
  }

  /** The compiler inlines constants, so this reads the sources of every module of the server. */
  @Test
  void onlyMigrationChecksForAReleaseBeforeTheOldestLevel() throws IOException {
    Pattern check =
        Pattern.compile(
            "RELEASE_0_[1-3]|(isActive\\(|[<>=]=?)\\s*FeatureLevel\\.(RELEASE_0_4|OLDEST)|(isActive\\(|Level\\(\\)\\s*[<>=]=?)\\s*\\d");
    for (String module : List.of("core", "transport", "store", "backup", "server", "cli")) {
      try (Stream<Path> files = Files.walk(Path.of("..", module, "src/main/java"))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          if (!file.toString().contains("/migration/")) {
            assertThat(check.matcher(Files.readString(file)).results().map(MatchResult::group))
                .as("%s", file)
                .isEmpty();
          }
        }
      }
    }
  }

  /** Makes a slice of each source file that is not generated. */
  private static final class SourceFiles implements SliceAssignment {
    @Override
    public SliceIdentifier getIdentifierOf(JavaClass javaClass) {
      return CLASSES.contain(javaClass.getName()) && !javaClass.getPackageName().endsWith(".proto")
          ? SliceIdentifier.of(javaClass.getName().replaceFirst("\\$.*", ""))
          : SliceIdentifier.ignore();
    }

    @Override
    public String getDescription() {
      return "the source files of the core";
    }
  }
}
