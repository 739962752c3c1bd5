package dev.wayline.core;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import org.junit.jupiter.api.Test;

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
        .haveNameMatching("java\\.time\\..*|java\\..*Random|java\\.util\\.(UUID|Date|Calendar)")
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
    slices().matching("dev.wayline.core.(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void classesHaveNoCycles() {
    slices().assignedFrom(new SourceFiles()).should().beFreeOfCycles().check(CLASSES);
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
