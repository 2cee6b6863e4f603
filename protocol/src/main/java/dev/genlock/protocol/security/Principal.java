package dev.genlock.protocol.security;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.definition.Names;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated caller, and the rules that decide what its roles permit. Each check throws
 * PERMISSION_DENIED. Immutable.
 *
 * <p>{@link #ROLE_HELP} lists the roles. Owners and deployers may plan, and planners may monitor.
 */
public final class Principal {
  public static final String ADMIN = "admin";
  public static final String MONITOR = "monitor";
  public static final String ROLE_HELP =
      "admin, monitor, planner, owner:NAME, owner:PREFIX*, deployer:DEPLOYMENT, deployer:PREFIX*,"
          + " reader:DEPLOYMENT, reader:DEPLOYMENT/MANIFEST_ID, writer:SOURCE or writer:SOURCE@N";
  private static final String PLANNER = "planner";
  private static final String OWNER = "owner:";
  private static final String DEPLOYER = "deployer:";
  private static final String READER = "reader:";
  private static final String WRITER = "writer:";
  private static final String NAME = "[A-Za-z][\\w-]{0,127}";
  private static final Pattern ROLE_SYNTAX =
      Pattern.compile(
          "admin|monitor|planner|(owner|deployer):(\\*|%s\\*?)|reader:(\\*|%s(/[\\w-]{1,128})?)|writer:(\\*|%s(@[1-9]\\d{0,8})?)"
              .formatted(NAME, NAME, NAME));

  /** A node, or any caller of a cluster without credentials. It states its own name. */
  public static final Principal TRUSTED = new Principal("", List.of(ADMIN));

  private final String name;
  private final Set<String> roles;
  private final boolean admin;
  private final boolean readsAll;
  private final List<String> ownedNames;
  private final List<String> deployedNames;

  public Principal(String name, Collection<String> roles) {
    for (String role : roles) {
      if (!ROLE_SYNTAX.matcher(role).matches()) {
        throw GenlockException.invalidArgument(
            "role " + GenlockException.formatValue(role) + " is invalid; expected " + ROLE_HELP);
      }
    }
    this.name = name;
    this.roles = Collections.unmodifiableSet(new LinkedHashSet<>(roles));
    admin = roles.contains(ADMIN);
    readsAll = admin || roles.contains(READER + "*");
    ownedNames = listScopes(OWNER);
    deployedNames = listScopes(DEPLOYER);
  }

  /** The two roles that name one route, computed ahead so that a check does not allocate. */
  public record RouteRoles(String deploymentRole, String manifestRole) {
    public static RouteRoles of(String deployment, String manifestId) {
      return new RouteRoles(READER + deployment, READER + deployment + "/" + manifestId);
    }
  }

  /** The deployment and manifest of a {@code reader} role. */
  public record BoundRoute(String deployment, String manifestId) {}

  public String getName() {
    return name;
  }

  public Set<String> getRoles() {
    return roles;
  }

  public boolean isAdmin() {
    return admin;
  }

  /** Returns the name for the history: only a trusted caller may use {@code statedName}. */
  public String resolveCaller(String statedName) {
    return name.isEmpty() ? statedName : name;
  }

  public boolean mayRead(RouteRoles route) {
    return readsAll
        || roles.contains(route.deploymentRole())
        || roles.contains(route.manifestRole());
  }

  public void checkRead(String deployment, String manifestId) {
    // A deployment of "eta/ID" must not match the role of one manifest.
    if (!readsAll) {
      Names.checkName("deployment", deployment);
    }
    require(mayRead(RouteRoles.of(deployment, manifestId)), READER + deployment);
  }

  public void checkWrite(String source, int generation) {
    require(mayWrite(source, generation), WRITER + source);
  }

  /** Permits a look at the definition of a source generation. */
  public void checkDescribeSource(String source, int generation) {
    require(mayMonitor() || mayWrite(source, generation), WRITER + source);
  }

  /** Permits metrics and the queries of the registry, but no rows. */
  public void checkMonitor() {
    require(mayMonitor(), MONITOR);
  }

  public void checkPlan() {
    require(mayPlan(), PLANNER);
  }

  /** Returns the patterns of its {@code owner} roles, for {@link #matchesName}. */
  public List<String> getOwnedNames() {
    return ownedNames;
  }

  /** A pattern is a name, or a prefix and {@code *}. */
  public static boolean matchesName(List<String> patterns, String name) {
    return patterns.stream()
        .anyMatch(
            pattern ->
                pattern.endsWith("*")
                    ? name.regionMatches(0, pattern, 0, pattern.length() - 1)
                    : name.equals(pattern));
  }

  public void checkOwn(String name) {
    require(admin || matchesName(ownedNames, name), OWNER + name);
  }

  public void checkOwnsAny() {
    require(admin || !ownedNames.isEmpty(), OWNER + "PREFIX*");
  }

  public void checkRegisterManifest() {
    require(admin || !ownedNames.isEmpty() || !deployedNames.isEmpty(), DEPLOYER + "DEPLOYMENT");
  }

  /** {@code deployments} is null for a change that may reach any. */
  public void checkDeploy(@Nullable List<String> deployments) {
    if (admin || deployedNames.contains("*")) {
      return;
    }
    if (deployments == null || deployments.isEmpty()) {
      throw new GenlockException(
          ErrorCode.PERMISSION_DENIED,
          "a request that names no deployments needs the role \"deployer:*\", but the token of %s has %s"
              .formatted(name, roles));
    }
    for (String deployment : deployments) {
      require(deployment != null && matchesName(deployedNames, deployment), DEPLOYER + deployment);
    }
  }

  public void checkAdmin() {
    require(admin, ADMIN);
  }

  public void checkDescribeManifest(String manifestId) {
    require(mayMonitor() || mayUseManifest(manifestId), READER + "DEPLOYMENT");
  }

  /** Returns the route of a caller that has exactly one role with a manifest, or else null. */
  public @Nullable BoundRoute findBoundRoute() {
    String scope = findOnlyScope(READER, '/');
    if (scope == null) {
      return null;
    }
    int separator = scope.indexOf('/');
    return new BoundRoute(scope.substring(0, separator), scope.substring(separator + 1));
  }

  /** Returns the generation of a caller that has exactly one role with one, or else null. */
  public @Nullable GenerationName findBoundSource() {
    String scope = findOnlyScope(WRITER, '@');
    return scope == null ? null : GenerationName.parse(scope);
  }

  private @Nullable String findOnlyScope(String prefix, char separator) {
    List<String> matches =
        roles.stream()
            .filter(role -> role.startsWith(prefix) && role.indexOf(separator) > 0)
            .toList();
    return matches.size() == 1 ? matches.get(0).substring(prefix.length()) : null;
  }

  private List<String> listScopes(String prefix) {
    return roles.stream()
        .filter(role -> role.startsWith(prefix))
        .map(role -> role.substring(prefix.length()))
        .toList();
  }

  private boolean mayPlan() {
    return admin || roles.contains(PLANNER) || !ownedNames.isEmpty() || !deployedNames.isEmpty();
  }

  private boolean mayMonitor() {
    return mayPlan() || roles.contains(MONITOR);
  }

  private boolean mayUseManifest(String manifestId) {
    return roles.stream()
        .anyMatch(
            role ->
                role.startsWith(READER)
                    && (!role.contains("/") || role.endsWith("/" + manifestId)));
  }

  private boolean mayWrite(@Nullable String source, int generation) {
    return admin
        || roles.contains(WRITER + "*")
        || (source != null
            && !source.contains("@")
            && (roles.contains(WRITER + source)
                || roles.contains(WRITER + source + "@" + generation)));
  }

  private void require(boolean permitted, String role) {
    if (!permitted) {
      throw new GenlockException(
          ErrorCode.PERMISSION_DENIED,
          "the request needs the role %s, but the token of %s has %s"
              .formatted(GenlockException.formatValue(role), name, roles));
    }
  }
}
