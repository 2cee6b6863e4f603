package dev.genlock.transform;

import static dev.cel.common.types.CelKind.DOUBLE;
import static dev.cel.common.types.CelKind.DURATION;
import static dev.cel.common.types.CelKind.INT;
import static dev.cel.common.types.CelKind.LIST;
import static dev.cel.common.types.CelKind.MAP;
import static dev.cel.common.types.CelKind.STRING;
import static dev.cel.common.types.CelKind.UINT;

import com.google.common.collect.ImmutableMap;
import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.common.ast.CelReference;
import dev.cel.common.navigation.CelNavigableAst;
import dev.cel.common.navigation.CelNavigableExpr;
import dev.cel.common.types.CelType;
import dev.cel.runtime.CelFunctionBinding;
import dev.cel.runtime.CelRuntime;
import dev.genlock.core.definition.Dialects;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The calls that Genlock evaluates differently from the CEL library, and from which dialect on.
 *
 * <p>A correction is bound only to the call sites where it can change a result. An expression
 * without such a site therefore has the same values in the earlier dialect.
 */
final class DialectOverrides {
  /**
   * @param implementation returns null for operands that the library evaluates correctly
   */
  private record Correction(
      int dialect,
      String function,
      int operandCount,
      Predicate<CallSite> canChangeResult,
      Function<Object[], @Nullable Object> implementation) {
    String getOverloadId() {
      return "@" + function + "/" + operandCount + "/" + dialect;
    }
  }

  /** A syntax tree with its corrections bound, and the latest dialect among them. */
  record Result(CelAbstractSyntaxTree ast, int dialect) {}

  private static final List<Correction> ALL =
      List.of(
          new Correction(
              1,
              "matches",
              2,
              site -> true,
              x -> Regexes.getPattern((String) x[1]).matcher((String) x[0]).find()),
          correctOrdering("_<_", order -> order < 0),
          correctOrdering("_<=_", order -> order <= 0),
          correctOrdering("_>_", order -> order > 0),
          correctOrdering("_>=_", order -> order >= 0),
          new Correction(
              2,
              "_==_",
              2,
              DialectOverrides::affectsEquality,
              x -> Comparisons.areEqual(x[0], x[1])),
          new Correction(
              2,
              "_!=_",
              2,
              DialectOverrides::affectsEquality,
              x -> !Comparisons.areEqual(x[0], x[1])),
          new Correction(
              2,
              "@in",
              2,
              site -> (site.mayContain(0, DOUBLE) && !site.isLiteral(1)) || mayMixNumbers(site),
              DialectOverrides::testMembership),
          new Correction(
              4,
              "@in",
              2,
              DialectOverrides::mayCompareNestedZeros,
              DialectOverrides::testMembership),
          correctExtremum("math.@min", 1, -1),
          correctExtremum("math.@min", 2, -1),
          correctExtremum("math.@max", 1, 1),
          correctExtremum("math.@max", 2, 1),
          new Correction(
              2, "math.trunc", 1, site -> true, x -> Conversions.truncate((Double) x[0])),
          new Correction(
              2,
              "math.round",
              1,
              site -> !site.parentFunction().equals("int"),
              x -> Conversions.round((Double) x[0])),
          new Correction(
              2,
              "math.pow",
              2,
              site -> !site.isNonzeroDoubleLiteral(1),
              x ->
                  x[0] instanceof Double base && base.isNaN() && x[1] instanceof Double
                      ? base
                      : null),
          correctParser("int", Conversions.INT_SYNTAX),
          correctParser("uint", Conversions.UINT_SYNTAX),
          correctParser("timestamp", Conversions.TIMESTAMP_SYNTAX),
          new Correction(
              2,
              "double",
              1,
              site -> site.mayContain(0, STRING),
              x -> x[0] instanceof String text ? Conversions.parseDouble(text) : null),
          new Correction(
              1,
              "string",
              1,
              site -> site.mayContain(0, DOUBLE),
              x -> Conversions.formatDouble(x[0])),
          new Correction(
              2,
              "string",
              1,
              site -> site.mayContain(0, DURATION),
              x ->
                  x[0] instanceof Duration duration
                      ? Conversions.formatDuration(duration)
                      : Conversions.formatDouble(x[0])),
          correctDurationFunction("getHours", d -> d.dividedBy(Duration.ofHours(1))),
          correctDurationFunction("getMinutes", d -> d.dividedBy(Duration.ofMinutes(1))),
          correctDurationArithmetic("_+_", 1),
          correctDurationArithmetic("_-_", -1),
          new Correction(
              2,
              "indexOf",
              2,
              site -> !site.isStringLiteral(0, text -> !text.isEmpty()),
              x -> x[0].equals("") && x[1] instanceof String part && !part.isEmpty() ? -1L : null),
          new Correction(2, "split", 3, site -> true, DialectOverrides::splitWithoutLimit));

  /** Release 0.1.0 limited only the instructions of a pattern. */
  private static final Correction ACCEPTED_PATTERN =
      new Correction(
          0,
          "matches",
          2,
          site -> true,
          x -> Regexes.getPattern((String) x[1], true).matcher((String) x[0]).find());

  private DialectOverrides() {}

  /** Exempts the patterns of a view of release 0.1.0 from the limits on work of later releases. */
  static CelAbstractSyntaxTree bindAcceptedPatterns(CelAbstractSyntaxTree ast) {
    return bindCalls(ast, Dialects.FIRST, List.of(ACCEPTED_PATTERN)).ast();
  }

  /** Binds the corrections of {@code dialect} and earlier ones to their call sites. */
  static Result bindCalls(CelAbstractSyntaxTree ast, int dialect) {
    return bindCalls(ast, dialect, ALL);
  }

  private static Result bindCalls(
      CelAbstractSyntaxTree ast, int dialect, List<Correction> corrections) {
    Map<Long, CelReference> references = new HashMap<>();
    Map<Long, CelType> types = new HashMap<>();
    int usedDialect = Dialects.FIRST;
    Set<String> loopVariables =
        CallSite.streamNodes(ast.getExpr())
            .filter(expr -> expr.getKind() == Kind.COMPREHENSION)
            .map(expr -> expr.comprehension().iterVar())
            .collect(Collectors.toSet());
    for (CelNavigableExpr node : CelNavigableAst.fromAst(ast).getRoot().allNodes().toList()) {
      CelExpr expr = node.expr();
      ast.getReference(expr.id()).ifPresent(reference -> references.put(expr.id(), reference));
      ast.getType(expr.id()).ifPresent(type -> types.put(expr.id(), type));
      if (expr.getKind() != Kind.CALL) {
        continue;
      }
      CallSite site = CallSite.of(ast, node, loopVariables);
      for (Correction correction : corrections) {
        if (correction.dialect() <= dialect
            && correction.function().equals(expr.call().function())
            && correction.operandCount() == site.operands().size()
            && correction.canChangeResult().test(site)) {
          references.put(
              expr.id(),
              CelReference.newBuilder().addOverloadIds(correction.getOverloadId()).build());
          usedDialect = Math.max(usedDialect, correction.dialect());
        }
      }
    }
    return new Result(
        CelAbstractSyntaxTree.newCheckedAst(
            ast.getExpr(),
            ast.getSource(),
            ImmutableMap.copyOf(references),
            ImmutableMap.copyOf(types)),
        usedDialect);
  }

  /** Returns the implementations, which pass the operands that they do not handle to library. */
  static List<CelFunctionBinding> createBindings(CelRuntime library) {
    return Stream.concat(ALL.stream(), Stream.of(ACCEPTED_PATTERN))
        .map(correction -> createBinding(correction, library))
        .toList();
  }

  @SuppressWarnings("Immutable") // Corrections and programs have no mutable state.
  private static CelFunctionBinding createBinding(Correction correction, CelRuntime library) {
    LibraryCall libraryCall =
        new LibraryCall(library, correction.function(), correction.operandCount());
    return CelFunctionBinding.from(
        correction.getOverloadId(),
        Collections.<Class<?>>nCopies(correction.operandCount(), Object.class),
        operands -> {
          Object result = correction.implementation().apply(operands);
          return result != null ? result : libraryCall.evaluate(operands);
        });
  }

  private static Correction correctOrdering(String function, IntPredicate accepts) {
    return new Correction(
        2,
        function,
        2,
        site -> mayMixNumbers(site) || (mayHaveSurrogate(site, 0) && mayHaveSurrogate(site, 1)),
        x -> Comparisons.testOrder(x[0], x[1], accepts));
  }

  /** The library treats NaN as the greatest number, so math.greatest already propagates it. */
  private static Correction correctExtremum(String function, int operandCount, int sign) {
    return new Correction(
        2,
        function,
        operandCount,
        site ->
            (sign < 0 && site.mayAnyContain(DOUBLE))
                || (site.mayAnyContain(INT) && site.mayAnyContain(UINT)),
        x ->
            Comparisons.findExtremum(
                x.length == 1 && x[0] instanceof List<?> list ? list : List.of(x), sign));
  }

  private static Correction correctParser(String function, Pattern syntax) {
    return new Correction(
        2,
        function,
        1,
        site -> site.mayContain(0, STRING) && !site.isStringLiteral(0, syntax.asMatchPredicate()),
        x -> {
          if (x[0] instanceof String text) {
            Conversions.checkSyntax(syntax, text);
          }
          return null;
        });
  }

  /** The library rounds a negative duration down to whole seconds, and not towards zero. */
  private static Correction correctDurationFunction(
      String function, Function<Duration, Object> implementation) {
    return new Correction(
        2,
        function,
        1,
        site -> site.mayContain(0, DURATION),
        x -> x[0] instanceof Duration duration ? implementation.apply(duration) : null);
  }

  /** The library fails if the result is negative and has a fraction of a second. */
  private static Correction correctDurationArithmetic(String function, int sign) {
    return new Correction(
        2,
        function,
        2,
        site -> site.mayContain(0, DURATION) && site.mayContain(1, DURATION),
        x ->
            x[0] instanceof Duration a && x[1] instanceof Duration b
                ? Conversions.checkRange(a.plus(b.multipliedBy(sign)))
                : null);
  }

  /**
   * Replaces a negative limit in {@code operands[2]} by the maximum. The CEL library would use the
   * length of the text, which can be one less than the number of parts.
   */
  private static @Nullable Object splitWithoutLimit(Object[] operands) {
    if (operands[2] instanceof Long limit && limit < 0) {
      operands[2] = (long) Integer.MAX_VALUE;
    }
    return null;
  }

  private static @Nullable Object testMembership(Object[] operands) {
    return operands[1] instanceof List<?> list
        ? Comparisons.containsValue(list, operands[0])
        : null;
  }

  /** Within the elements of a list, the library distinguishes -0.0 from 0.0. */
  private static boolean mayCompareNestedZeros(CallSite site) {
    return site.mayContain(0, LIST)
        && site.mayContain(0, DOUBLE)
        && site.isLiteral(1)
        && site.containsDoubleZero(1)
        && !mayMixNumbers(site);
  }

  /** An int that is statically compared with a double has been converted already. */
  private static boolean mayMixNumbers(CallSite site) {
    return Stream.of(INT, UINT, DOUBLE).filter(site::mayAnyContain).count() > 1;
  }

  /** UTF-16 order differs from code point order only if both strings reach U+D800. */
  private static boolean mayHaveSurrogate(CallSite site, int index) {
    return site.mayContain(index, STRING)
        && !site.isStringLiteral(
            index, text -> text.chars().allMatch(c -> c < Character.MIN_SURROGATE));
  }

  /** The library finds a list equal to itself, and only a loop can pass one list twice. */
  private static boolean affectsEquality(CallSite site) {
    return mayMixNumbers(site)
        || (site.mayAnyContain(DOUBLE)
            && Stream.of(LIST, MAP).anyMatch(site::mayAnyContain)
            && site.readsLoopVariable(0)
            && site.readsLoopVariable(1));
  }
}
