package dev.genlock.cli;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

/** The build checks the dependencies between modules, and this test those between packages. */
class PackageStructureTest {
  @Test
  void packagesHaveNoCycles() {
    slices()
        .matching("dev.genlock.(**)")
        .should()
        .beFreeOfCycles()
        // The client's documented package holds both its entry points and the types that they
        // exchange.
        .ignoreDependency(
            resideInAPackage("dev.genlock.client"), resideInAPackage("dev.genlock.client.."))
        .check(
            new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                .importPackages("dev.genlock"));
  }
}
