package dev.genlock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.genlock.launcher.cluster.NodeResources;
import dev.genlock.launcher.cluster.NodeRole;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The JVM ignores a compiler option that names a method which was moved or renamed. */
class CompilerOptionsTest {
  @Test
  void everyMethodPatternOfAStoreMatchesAMethod() {
    List<String> methodNames =
        new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                .importPackages(
                    "dev.genlock.core",
                    "dev.genlock.protocol",
                    "dev.genlock.transform",
                    "dev.genlock.store")
                .stream()
                .flatMap(type -> type.getCodeUnits().stream())
                .map(method -> method.getOwner().getName() + "::" + method.getName())
                .toList();
    List<String> patterns =
        new NodeResources(NodeRole.STORE, 1L << 30, 1)
            .createJvmOptions(List.of()).stream()
                .filter(option -> option.matches("-XX:CompileCommand=\\w+,dev\\.genlock\\..*"))
                .map(option -> option.split(",", -1)[1])
                .toList();

    assertThat(patterns)
        .isNotEmpty()
        .filteredOn(
            pattern ->
                methodNames.stream()
                    .noneMatch(
                        Pattern.compile(
                                pattern.replace(".", "\\.").replace("$", "\\$").replace("*", ".*"))
                            .asMatchPredicate()))
        .isEmpty();
  }
}
