package dev.wayline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathFactory;
import javax.xml.xpath.XPathNodes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks the direction of the dependencies between the Maven modules. */
class ModuleDependencyTest {
  /** The modules that each module's main code may declare. */
  private static final Map<String, Set<String>> ALLOWED_DEPENDENCIES =
      Map.ofEntries(
          Map.entry("api", Set.of()),
          Map.entry("core", Set.of("api")),
          Map.entry("transport", Set.of("core")),
          Map.entry("store", Set.of("api", "core", "transport")),
          Map.entry("backup", Set.of("api", "core", "transport")),
          Map.entry("server", Set.of("api", "core", "transport", "store", "backup")),
          Map.entry("client", Set.of("api")),
          Map.entry("client-shaded", Set.of("client")),
          Map.entry("examples", Set.of("api", "client")),
          // These two judge the server, so they share no code with it.
          Map.entry("simulator", Set.of()),
          Map.entry("checker", Set.of("api")),
          Map.entry("simulation", Set.of("api", "core", "checker", "simulator")),
          Map.entry("cluster", Set.of("api", "core", "store", "server", "simulator")),
          Map.entry("bench", Set.of("api", "client", "checker", "cluster", "simulator", "store")),
          Map.entry(
              "cli",
              Set.of("api", "core", "store", "server", "client", "simulator", "cluster", "bench")),
          Map.entry("integration", Set.of()));

  static List<String> listModules() throws Exception {
    return selectTexts(Shell.REPOSITORY, "/project/modules/module");
  }

  @ParameterizedTest
  @MethodSource("listModules")
  void declaresOnlyAllowedDependencies(String directory) throws Exception {
    Path moduleDirectory = Shell.REPOSITORY.resolve(directory);
    String module =
        selectTexts(moduleDirectory, "/project/artifactId")
            .getFirst()
            .substring("wayline-".length());
    assertThat(ALLOWED_DEPENDENCIES).containsKey(module);
    assertThat(
            selectTexts(
                moduleDirectory,
                "//dependency[groupId='dev.wayline' and not(scope='test')]/artifactId"))
        .map(artifact -> artifact.substring("wayline-".length()))
        .isSubsetOf(ALLOWED_DEPENDENCIES.get(module));
  }

  private static List<String> selectTexts(Path moduleDirectory, String expression)
      throws Exception {
    File pom = moduleDirectory.resolve("pom.xml").toFile();
    List<String> texts = new ArrayList<>();
    XPathFactory.newInstance()
        .newXPath()
        .evaluateExpression(
            expression,
            DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(pom),
            XPathNodes.class)
        .forEach(node -> texts.add(node.getTextContent()));
    return texts;
  }
}
