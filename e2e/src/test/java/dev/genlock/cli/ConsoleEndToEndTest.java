package dev.genlock.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.genlock.launcher.cluster.LocalCluster;
import dev.genlock.launcher.cluster.LocalNode;
import dev.genlock.launcher.cluster.NodeRole;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.core.ThrowingRunnable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Drives the console in headless Chromium, over TLS, with 600 views and 1,200 deployments. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleEndToEndTest {
  private static final String MARKUP = "<b id=markup>bold</b>";
  private static final String SOURCES =
      """
      entities: [{name: shop, key: shop_id, type: int64}]
      sources:
        - {name: stats, entities: [shop], timestamp_field: at, initial_load: none, max_lag: never,
           columns: [{name: seconds, type: float64}]}
        - {name: unloaded, entities: [shop], timestamp_field: at, max_lag: never,
           columns: [{name: seconds, type: float64}]}
      views:
      """;

  private static SecureGateway gateway;
  private static ChromeDriver browser;
  private static String firstManifest;
  private static String secondManifest;

  @BeforeAll
  static void startClusterAndBrowser() {
    File chromium = findProgram("chromium");
    File driver = findProgram("chromedriver");
    assumeTrue(chromium != null && driver != null, "chromium or chromedriver is not on PATH");
    gateway = new SecureGateway(3);
    defineCatalog();
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(chromium)
            .addArguments("--headless", "--disable-gpu", "--window-size=1200,800")
            .addArguments("--disable-background-networking", "--disable-component-update")
            .addArguments("--disable-quic", "--no-first-run", "--disable-sync");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    // The browser does not know the temporary cluster's certificate authority.
    options.setAcceptInsecureCerts(true);
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder().usingDriverExecutable(driver).build(), options);
  }

  private static void defineCatalog() {
    gateway.apply(
        SOURCES
            + IntStream.range(0, 600)
                .mapToObj(i -> formatView("view_%03d".formatted(i), "stats", "expression: seconds"))
                .collect(Collectors.joining()));
    gateway.apply(
        SOURCES
            + formatView(
                "view_000", "stats", "expression: seconds / 60.0, description: " + MARKUP));
    firstManifest = gateway.promote("eta", "view_000@1:time");
    gateway.callAsAdmin(
        "/v1/promotions",
        IntStream.range(1, 1200)
            .mapToObj(i -> "'model_%04d':'%s'".formatted(i, firstManifest))
            .collect(Collectors.joining(",", "{'deployments':{", "}}")));
    secondManifest = gateway.promote("eta", "view_000@2:time");
    gateway.callAsAdmin(
        "/v1/definitions", SOURCES + formatView("waiting", "unloaded", "expression: seconds"));
  }

  @AfterAll
  static void stopClusterAndBrowser() {
    if (gateway != null) {
      gateway.close();
    }
    if (browser != null) {
      browser.quit();
    }
  }

  @BeforeEach
  void signInAsMonitor() throws IOException {
    browser.get(gateway.cluster.getUrl().toString());
    browser.executeScript("sessionStorage.clear()");
    browser.navigate().refresh();
    signIn("monitor");
    waitUntilShown("fully replicated");
  }

  @Test
  void tokenWithoutTheMonitorRoleSeesNoData() throws IOException {
    browser.findElement(By.id("sign-out")).click();
    signIn("reader:eta");

    waitUntilShown("needs the role");
    assertThat(browser.findElement(By.tagName("main")).getText()).isEmpty();
    assertThat(browser.executeScript("return sessionStorage.length")).isEqualTo(0L);
    assertThat(gateway.send(gateway.issueToken("reader:eta"), "/v1/latency", "").statusCode())
        .isEqualTo(403);
  }

  /** Its view changes the lists that other tests count. */
  @Test
  @Order(Integer.MAX_VALUE - 1)
  void aggregateShowsItsWindowAndFromWhenItsSourceIsComplete() {
    gateway.apply(
        """
        sources:
          - {name: visits, timestamp_field: at, event_id: id, max_lag: never, max_idle: 1h,
             groupings: [{entities: [shop], retention: 1d}], columns: [{name: id, type: int64}]}
        views:
          - {name: traffic, source: visits, group_by: [shop], max_staleness: never,
             features: [{name: recent, type: list<int64>, function: last_n, expression: id, limit: 5, window: 1h}]}
        """);
    gateway.callAsAdmin(
        "/v1/sources/declare-complete",
        "{'sources':['visits@1'],'since':'beginning','until':'now','reason':'new'}");

    browser.executeScript("location.hash = '#/views/traffic'");
    waitUntilShown("last_n(id) window: 1h, limit: 5");
    browser.executeScript("location.hash = '#/sources/visits'");
    waitUntilShown("Complete since beginning");
    assertThat(getRows("Events")).singleElement().asString().contains("Complete since beginning");
    assertThat(getRows("Problems")).noneMatch(row -> row.contains("Complete since"));
  }

  /** Its open reader changes the order of the deployments that other tests list. */
  @Test
  @Order(Integer.MAX_VALUE - 1)
  void readerLooksUpAnEntityAndOnlyOtherReadsAppearWithTheirStatuses() throws IOException {
    browser.findElement(By.id("sign-out")).click();
    openLink("Lookup");
    signIn("reader:model_1199");
    waitUntilShown("Look up an entity");
    List<WebElement> inputs = browser.findElements(By.cssSelector(".lookup input"));
    inputs.get(0).sendKeys("model_0001");
    inputs.get(1).sendKeys(firstManifest);
    browser.findElement(By.tagName("textarea")).sendKeys("shop_id=404");
    inputs.get(0).sendKeys(Keys.ENTER);
    waitUntilShown("needs the role");

    inputs.get(0).clear();
    inputs.get(0).sendKeys("model_1199", Keys.ENTER);
    waitUntilShown("view_000@1:time NOT_FOUND – source stats has no row");
    readVector("model_1199", firstManifest);

    browser.findElement(By.id("sign-out")).click();
    signIn("monitor");
    browser.executeScript("location.hash = '#/deployments/model_1199'");
    waitUntilShown("view_000@1 1 0 0 100.00% 0 0");
  }

  /** Its open reader changes the order of the deployments that other tests list. */
  @Test
  @Order(Integer.MAX_VALUE - 1)
  void lookupReadsTheKeyAsTypedAndStatesWhatItRead() throws IOException {
    gateway.apply(
        """
        entities: [{name: item, key: item_id, type: string}]
        sources:
          - {name: items, entities: [item], timestamp_field: at, initial_load: none, max_lag: never,
             columns: [{name: label, type: string}]}
        views:
          - {name: labels, source: items, max_staleness: never, features: [{name: label, type: string}]}
        """);
    gateway.callAsAdmin(
        "/v1/sources/items/generations/1/rows",
        "{'rows':[{'item_id':'A1','at':'2020-01-01','label':'trimmed'},{'item_id':'A1 ','at':'2020-01-01','label':'a   b'}]}");
    String manifestId = gateway.promote("model_1198", "labels@1:label");
    browser.findElement(By.id("sign-out")).click();
    openLink("Lookup");
    signIn("admin");
    waitUntilShown("Look up an entity");
    WebElement deployment = browser.findElement(By.cssSelector(".lookup input"));
    WebElement keys = browser.findElement(By.tagName("textarea"));
    keys.sendKeys("item_id=A1 ");
    deployment.sendKeys("model_1198", Keys.ENTER);
    waitUntilShown("labels@1:label");
    assertThat(browser.executeScript("return document.querySelector('main').innerText").toString())
        .contains("\"a   b\"", "item_id=\"A1 \"")
        .containsPattern("manifest " + manifestId + " at epoch \\d+");
    assertThat(browser.findElement(By.id("updated")).getText()).isEmpty();

    keys.sendKeys(Keys.ENTER, "item_id=A1");
    deployment.sendKeys(Keys.ENTER);
    waitUntilShown("key item_id is given twice");
  }

  /** Its open readers change the order of the deployments that other tests list. */
  @Test
  @Order(Integer.MAX_VALUE - 1)
  void readersLinkListsOnlyTheReadersOfItsGeneration() {
    gateway.apply(SOURCES + formatView("traffic", "stats", "expression: seconds"));
    gateway.apply(SOURCES + formatView("traffic", "stats", "expression: seconds * 2.0"));
    readVector("model_1190", gateway.promote("model_1190", "traffic@1:time"));
    gateway.promote("model_1191", "traffic@1:time");
    readVector("model_1192", gateway.promote("model_1192", "traffic@2:time"));

    openPath("views?traffic@1");
    openLink("1");

    waitUntilShown("Definition of traffic@1");
    assertThat(getRows("Deployments that read it"))
        .singleElement()
        .asString()
        .contains("model_1190");
  }

  private static void readVector(String deployment, String manifestId) {
    gateway.callAsAdmin(
        "/v1/vectors",
        "{'deployment':'%s','manifest':'%s','entities':[{'shop_id':1}]}"
            .formatted(deployment, manifestId));
  }

  /** Its deployment changes the counts that other tests expect. */
  @Test
  @Order(Integer.MAX_VALUE - 1)
  void lookupDoesNotBlockTheDeletionOfItsDeployment() throws IOException {
    gateway.promote("unused", "view_001@1:time");
    browser.findElement(By.id("sign-out")).click();
    openLink("Lookup");
    signIn("admin");
    waitUntilShown("Look up an entity");
    browser.findElement(By.tagName("textarea")).sendKeys("shop_id=404");
    browser.findElement(By.cssSelector(".lookup input")).sendKeys("unused", Keys.ENTER);
    waitUntilShown("view_001@1:time");

    gateway.callAsAdmin("/v1/deployments/unused/delete", "{}");
  }

  @Test
  void exactFilterKeepsItsCase() {
    assertThat(
            browser.executeAsyncScript(
                """
     import("./filter.js").then(({ matchesFilter, parseFilter }) => arguments[0](
       ["demand@1", "Demand@1"].map((text) => matchesFilter(["Demand@1"], parseFilter(text)))));
     """))
        .isEqualTo(List.of(false, true));
  }

  @Test
  void vectorKeepsItsDigitsInABrowserWithoutRawJson() {
    String values = "[9007199254740993,-1.5E-7,\"a\\\" 12\",true,[1,2]]";

    Object text =
        browser.executeAsyncScript(
            """
     const [values, done] = arguments;
     delete JSON.rawJSON;
     const realFetch = fetch;
     window.fetch = async (url, options) => String(url).endsWith("/v1/vectors")
       ? new Response(`{"vectors":[{"values":${values}}]}`) : realFetch(url, options);
     import("./api.js")
       .then(async (api) => api.formatValue((await api.postVectors({})).vectors[0].values))
       .then(done, (error) => done(String(error)));
     """,
            values);

    assertThat(text).isEqualTo(values);
  }

  @Test
  void deploymentWhoseWatchHasTrippedIsFailing() {
    assertThat(
            browser.executeAsyncScript(
                """
     const watch = { state: "ROLLING_BACK", finding: "5 of 5", refusal: "stopped" };
     import("./health.js").then(({ listDeployments }) => arguments[0](listDeployments(
       { views: [], deployments: [{ manifests: [{ active: true, generations: [] }], watch }] })[0].health.label));
     """))
        .isEqualTo("failing");
  }

  @Test
  void countsOfShardsWithoutAPrimaryAreNotShownAsZero() {
    browser.executeScript(
        """
     const realFetch = fetch;
     window.fetch = async (url, options) => new Response((await (await realFetch(url, options)).text())
       .replace('"warnings":[]', '"warnings":["no primary answered for shards 1"]'));
     """);
    openLink("Sources");

    waitUntilShown("unloaded@1 incomplete – –");
  }

  @Test
  void lookupSendsNullForANameWithoutAValue() {
    openLink("Lookup");
    waitUntilShown("Look up an entity");
    browser.executeScript(
        """
     const realFetch = fetch;
     window.fetch = async (url, options) => String(url).endsWith("/v1/vectors")
       ? new Response(JSON.stringify({ error: { message: options.body } }), { status: 400 }) : realFetch(url, options);
     """);
    browser.findElement(By.tagName("textarea")).sendKeys("shop_id=1", Keys.ENTER, "basket");
    browser.findElement(By.cssSelector(".lookup input")).sendKeys("eta", Keys.ENTER);

    waitUntilShown("{\"shop_id\":\"1\",\"basket\":null}");
  }

  @Test
  void abbreviatedTokenKeepsTheSignInForm() {
    browser.findElement(By.id("sign-out")).click();
    browser.findElement(By.id("token")).sendKeys("abc…", Keys.ENTER);

    waitUntilShown("a character that no token has");
    assertThat(browser.findElement(By.id("sign-in")).isDisplayed()).isTrue();
  }

  @Test
  void excludedNodeShowsItsProblem() {
    browser.executeScript(
        """
     const realFetch = fetch;
     window.fetch = async (url, options) => new Response((await (await realFetch(url, options)).text())
       .replace(/"live":true(.*?)"problem":null/, '"live":false$1"problem":"its disk is slow"'));
     """);

    waitUntilShown("excluded its disk is slow");
  }

  @Test
  void longListsArePagedAndFiltered() {
    openLink("Deployments");
    waitUntilShown("1–25 of 1,200");
    browser.findElement(By.xpath("//button[text()='Next']")).click();
    waitUntilShown("26–50 of 1,200");
    assertThat(getRows("Deployments")).hasSize(25);
    browser.findElement(By.cssSelector("main input")).sendKeys("eligible view_000@2");
    assertThat(getRows("Deployments")).singleElement().asString().startsWith("eta ");

    openLink("Overview");
    openLink("1 backfilling");
    waitUntilShown("needs a load of unloaded@1");
    assertThat(getRows("View generations")).hasSize(1);
  }

  @Test
  void viewPageShowsDiffAndPinsWithMarkupAsText() {
    openLink("Views");
    openLink("view_000@2");

    waitUntilAsserted(
        () ->
            assertThat(getRows("Differences"))
                .contains("features.time.expression seconds seconds / 60.0 yes"));
    assertThat(getRows("Definition of view_000@2")).singleElement().asString().endsWith(MARKUP);
    assertThat(browser.findElements(By.id("markup"))).isEmpty();
    assertThat(getRows("Deployments that read it").getFirst())
        .startsWith("view_000@2 eta " + secondManifest + " active");
    waitUntilShown("1–10 of 1,201");
  }

  @Test
  void diffDropsItsRowsAsSoonAsAnotherPairIsSelected() {
    openLink("Views");
    openLink("view_000@2");
    waitUntilAsserted(() -> assertThat(getRows("Differences").toString()).contains("60.0"));

    Object text =
        browser.executeScript(
            """
            const select = document.querySelector("select[aria-label='To generation']");
            select.selectedIndex = 0;
            select.dispatchEvent(new Event("change"));
            return select.closest("section").innerText;
            """);

    assertThat(text).asString().doesNotContain("60.0");
  }

  /** Its failures change the counts and the order of the deployments that other tests list. */
  @Test
  @Order(Integer.MAX_VALUE - 1)
  void deploymentWhoseReadsAllFailIsFailing() throws IOException {
    String revoked = gateway.promote("model_0030", "view_030@1:time");
    gateway.promote("model_0030", "view_031@1:time");
    String read = "{'deployment':'model_0030','manifest':'%s','entities':[{'shop_id':%s}]}";
    Path token = gateway.issueToken("reader:model_0030");
    // An invalid key opens the manifest without a successful read.
    gateway.send(token, "/v1/vectors", read.formatted(revoked, "'text'"));
    gateway.callAsAdmin("/v1/manifests/" + revoked + "/revoke", "{}");

    browser.executeScript("location.hash = '#/deployments/model_0030'");
    waitUntilAsserted(
        () -> {
          assertThat(gateway.send(token, "/v1/vectors", read.formatted(revoked, 1)).statusCode())
              .isEqualTo(409);
          assertThat(getRows("Health")).singleElement().asString().startsWith("failing All ");
        });
    assertThat(getRows("Reads in the last minute")).singleElement().asString().endsWith("– –");
  }

  @Test
  void browserRefusesAssignmentOfHtml() {
    assertThat(
            browser.executeScript(
                "try { document.body.innerHTML = '<b></b>'; } catch (error) { return error.name; }"))
        .isEqualTo("TypeError");
  }

  @Test
  void readAppearsInTheLatencyPlotAndAsAProcess() {
    gateway.callAsAdmin(
        "/v1/vectors",
        "{'deployment':'eta','manifest':'%s','entities':[{'shop_id':1}]}"
            .formatted(secondManifest));
    openLink("Deployments");
    openLink("eta");
    waitUntilShown(secondManifest + " active 1 ");
    assertThat(getRows("Rollback")).containsExactly("eligible " + firstManifest + " view_000@1");

    openLink("Overview");
    waitUntilShown("Requests: 1. Failed: 0.");
    assertThat(browser.findElements(By.cssSelector(".chart path"))).hasSize(2);
  }

  @Test
  void timelineRefreshesAndKeepsItsFilter() {
    openLink("Timeline");
    waitUntilShown("Caller");
    browser.findElement(By.cssSelector("main input")).sendKeys("model_0007 promote");
    waitUntilAsserted(
        () -> assertThat(getRows("Timeline")).singleElement().asString().contains("admin"));

    gateway.promote("model_0007", "view_001@1:time");

    waitUntilAsserted(() -> assertThat(getRows("Timeline")).hasSize(2));
  }

  @Test
  void refreshKeepsTheSelectionAndTheFocus() {
    openPath("views?view_002@1");
    WebElement link = waitForLink("view_002@1");
    browser.executeScript(
        "arguments[0].focus(); getSelection().selectAllChildren(arguments[0])", link);

    gateway.promote("model_0002", "view_002@1:time");

    waitForLink("1");
    assertThat(browser.switchTo().activeElement()).isEqualTo(link);
    assertThat(browser.executeScript("return getSelection().toString()")).isEqualTo("view_002@1");
    gateway.callAsAdmin("/v1/rollbacks", "{'deployments':['model_0002'],'revoke':true}");
  }

  @Test
  void backRestoresTheFilterAndThePage() {
    openLink("Deployments");
    waitUntilShown("1–25 of 1,200");
    browser.findElement(By.cssSelector("main input")).sendKeys("model_01");
    browser.findElement(By.xpath("//button[text()='Next']")).click();
    openLink("model_0130");
    waitUntilShown("model_0130=" + firstManifest.substring(0, 12) + "… as part of:");

    browser.navigate().back();

    waitUntilShown("26–50 of 100");
    assertThat(browser.findElement(By.cssSelector("main input")).getDomProperty("value"))
        .isEqualTo("model_01");
  }

  @Test
  void countLinksToExactlyTheDeploymentsThatItCounts() {
    gateway.apply(
        SOURCES
            + formatView("demand", "stats", "expression: seconds")
            + formatView("peak_demand", "stats", "expression: seconds"));
    gateway.promote("model_0010", "demand@1:time");
    gateway.promote("model_0010", "peak_demand@1:time");
    gateway.promote("model_0011", "peak_demand@1:time");

    openPath("views?demand@1");
    openLink("1");

    waitUntilAsserted(
        () ->
            assertThat(getRows("Deployments"))
                .singleElement()
                .asString()
                .startsWith("model_0010 matches demand@1 ready"));
  }

  @Test
  void timelineOfASourceOmitsTheChangesOfAViewWithItsName() {
    gateway.apply(SOURCES + formatView("stats", "stats", "expression: seconds"));
    gateway.callAsAdmin("/v1/views/stats/generations/1/stop", "{}");

    openPath("sources/stats");
    waitUntilShown("Definition of stats@1");

    assertThat(getRows("Timeline"))
        .anyMatch(row -> row.contains("apply"))
        .noneMatch(row -> row.contains("stop"));
    assertThat(getRows("Timeline")).filteredOn(row -> row.contains("apply")).hasSize(1);
    openPath("views/stats");
    waitUntilAsserted(() -> assertThat(getRows("Timeline")).anyMatch(row -> row.contains("stop")));
    assertThat(getRows("Timeline")).filteredOn(row -> row.contains("apply")).hasSize(1);
  }

  @Test
  void stoppedActiveGenerationMakesItsDeploymentFailing() {
    gateway.promote("model_0020", "view_020@1:time");
    gateway.callAsAdmin("/v1/views/view_020/generations/1/stop", "{'force':true}");

    openLink("1 failing");
    waitUntilAsserted(
        () ->
            assertThat(getRows("Deployments"))
                .singleElement()
                .asString()
                .startsWith("model_0020 failing")
                .contains("view_020@1 stopped"));
    openLink("model_0020");
    waitUntilShown("Reads of view_020@1 fail, because it is stopped.");
  }

  @Test
  void openViewPageFollowsAnApplyAndMarksRetiredGenerations() {
    String definitions =
        """
        entities: [{name: shop, key: shop_id, type: int64}]
        sources:
          - {name: twin, entities: [shop], timestamp_field: at, initial_load: none, max_lag: 9h,
             columns: [{name: seconds, type: float64, unit: %s}]}
        views:
          - {name: twin, source: twin, max_staleness: %s, owner: pricing, description: Wait times,
             features: [{name: time, type: float64, expression: seconds}]}
        """;
    gateway.apply(definitions.formatted("s", "2h"));
    openPath("views/twin");
    waitUntilShown(
        "Description Wait times Owner pricing Source twin@1 Key shop_id (int64) max_staleness 2h");

    gateway.apply(definitions.formatted("ms", "3h"));
    waitUntilAsserted(() -> assertThat(getRows("Differences")).contains("max_staleness 2h 3h yes"));

    gateway.callAsAdmin("/v1/views/twin/generations/1/retire", "{'force':true}");
    openLink("twin@1");
    waitUntilShown("Retired: twin@1");
    waitUntilShown("Definition of twin@1 State retired");

    openPath("sources/twin");
    waitUntilShown("max_lag 9h");
    waitUntilAsserted(
        () -> assertThat(getRows("Differences")).containsExactly("columns.seconds.unit s ms yes"));
  }

  @Test
  void longNamesLeaveTheRollbackColumnInView() {
    String name = "w".repeat(128);
    gateway.apply(SOURCES + formatView(name, "stats", "expression: seconds"));
    gateway.promote(name, name + "@1:time");
    openPath("deployments?" + name);
    waitForLink(name);

    assertThat(
            browser.executeScript(
                "const box = document.querySelector('.scroll'); return box.scrollWidth - box.clientWidth"))
        .isEqualTo(0L);
    gateway.callAsAdmin("/v1/deployments/" + name + "/delete", "{'force':true}");
  }

  /** Runs last, because it stops the cluster. */
  @Test
  @Order(Integer.MAX_VALUE)
  void nodeFailuresAndOutagesAreNamed() {
    LocalCluster cluster = gateway.cluster;
    String storeId = cluster.getNodes(NodeRole.STORE).getFirst().getId();
    cluster.killNode(storeId);
    cluster.startNode(storeId);
    openPath("timeline?" + storeId);
    waitUntilShown("node returned registry " + storeId);
    waitUntilShown("node failed registry " + storeId);

    openLink("Overview");
    waitUntilShown("all reachable");
    String leaderAddress =
        getRows("Registry voters").stream()
            .filter(row -> row.endsWith(" leader"))
            .findFirst()
            .orElseThrow();
    List<LocalNode> followers =
        cluster.getNodes(NodeRole.REGISTRY).stream()
            .filter(node -> !leaderAddress.startsWith(node.getAddress() + " "))
            .toList();
    cluster.killNode(followers.getFirst().getId());
    waitUntilShown("1 unreachable");
    assertThat(getRows("Registry voters"))
        .contains(followers.getFirst().getAddress() + " unreachable");

    openLink("Views");
    waitUntilShown("1–25 of");
    cluster.killNode(followers.getLast().getId());
    waitUntilShown("it is busy or has no leader, and reads continue");

    cluster.killNode(cluster.getNodes(NodeRole.GATEWAY).getFirst().getId());
    waitUntilShown("the gateway at " + cluster.getUrl().getAuthority() + " does not answer");
    browser.executeScript("scrollTo(0, document.body.scrollHeight)");
    assertThat(
            browser.executeScript(
                "return scrollY > 0 && document.querySelector('#error').getBoundingClientRect().top === 0"))
        .isEqualTo(true);
  }

  private static void openPath(String path) {
    browser.executeScript("location.hash = arguments[0]", "#/" + path);
  }

  private static WebElement waitForLink(String text) {
    waitUntilAsserted(
        () ->
            assertThat(browser.findElements(By.linkText(text)))
                .as("links with the text " + text)
                .isNotEmpty());
    return browser.findElement(By.linkText(text));
  }

  private static String formatView(String name, String source, String featureFields) {
    return "  - {name: %s, source: %s, max_staleness: never, features: [{name: time, type: float64, %s}]}\n"
        .formatted(name, source, featureFields);
  }

  private static @Nullable File findProgram(String name) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
        .map(directory -> new File(directory, name))
        .filter(File::canExecute)
        .findFirst()
        .orElse(null);
  }

  private static void signIn(String role) throws IOException {
    waitUntilShown("Sign in");
    browser
        .findElement(By.id("token"))
        .sendKeys(Files.readString(gateway.issueToken(role)), Keys.ENTER);
  }

  private static void openLink(String text) {
    waitUntilAsserted(() -> waitForLink(text).click());
  }

  /** Reads all rows in one script, so that a refresh cannot replace them in between. */
  private static List<String> getRows(String title) {
    String script =
        """
        const heading = [...document.querySelectorAll("h2")].find((h) => h.textContent === arguments[0]);
        return [...heading?.closest("section").querySelectorAll("tbody tr") ?? []].map((row) => row.innerText);
        """;
    return ((List<?>) browser.executeScript(script, title))
        .stream().map(row -> row.toString().replaceAll("\\s+", " ").strip()).toList();
  }

  private static void waitUntilShown(String text) {
    waitUntilAsserted(
        () ->
            assertThat(
                    browser
                        .executeScript("return document.body.innerText")
                        .toString()
                        .replaceAll("\\s+", " "))
                .contains(text));
  }

  private static void waitUntilAsserted(ThrowingRunnable assertion) {
    await()
        .pollInSameThread()
        .atMost(Duration.ofMinutes(1))
        .ignoreException(StaleElementReferenceException.class)
        .untilAsserted(assertion);
  }
}
