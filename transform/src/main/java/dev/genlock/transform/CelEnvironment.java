package dev.genlock.transform;

import dev.cel.checker.CelCheckerBuilder;
import dev.cel.checker.CelStandardDeclarations;
import dev.cel.checker.CelStandardDeclarations.StandardFunction;
import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelFunctionDecl;
import dev.cel.common.CelOptions;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.common.navigation.CelNavigableAst;
import dev.cel.common.types.CelType;
import dev.cel.common.types.ListType;
import dev.cel.common.types.SimpleType;
import dev.cel.compiler.CelCompilerFactory;
import dev.cel.extensions.CelExtensions;
import dev.cel.extensions.CelMathExtensions;
import dev.cel.extensions.CelStringExtensions;
import dev.cel.parser.CelParser;
import dev.cel.parser.CelParserFactory;
import dev.cel.parser.CelStandardMacro;
import dev.cel.runtime.CelRuntime;
import dev.cel.runtime.CelRuntimeFactory;
import dev.genlock.core.definition.ValueType;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The CEL environment of feature expressions. Options and extension versions are explicit, and the
 * {@linkplain NumericFunction added functions} use {@link StrictMath}, because a generation's
 * values must be the same on every node and after every upgrade. No function reads a clock or a
 * random source.
 */
final class CelEnvironment {
  static final int MAX_LOOP_ITERATIONS = 10_000;
  private static final int MAX_NESTING_DEPTH = 100;
  private static final int MATH_EXTENSION_VERSION = 2;

  private static final CelOptions OPTIONS =
      CelOptions.current()
          .enableHeterogeneousNumericComparisons(true)
          .enableTimestampEpoch(true)
          .evaluateCanonicalTypesToNativeValues(true)
          .errorOnIntWrap(true)
          .maxParseRecursionDepth(MAX_NESTING_DEPTH)
          .comprehensionMaxIterations(MAX_LOOP_ITERATIONS)
          .build();
  static final CelMathExtensions MATH = CelExtensions.math(MATH_EXTENSION_VERSION);
  // replace, join and format are left out: their output can be far larger than their input.
  private static final CelStringExtensions STRINGS =
      CelExtensions.strings(
          CelStringExtensions.Function.CHAR_AT,
          CelStringExtensions.Function.INDEX_OF,
          CelStringExtensions.Function.LAST_INDEX_OF,
          CelStringExtensions.Function.LOWER_ASCII,
          CelStringExtensions.Function.SPLIT,
          CelStringExtensions.Function.SUBSTRING,
          CelStringExtensions.Function.TRIM,
          CelStringExtensions.Function.UPPER_ASCII);
  private static final List<CelFunctionDecl> ADDED_FUNCTIONS =
      Arrays.stream(NumericFunction.values()).map(NumericFunction::createDeclaration).toList();

  static final CelParser PARSER =
      CelParserFactory.standardCelParserBuilder()
          .setOptions(OPTIONS)
          .setStandardMacros(CelStandardMacro.STANDARD_MACROS)
          .addLibraries(MATH)
          .build();
  private static final CelRuntime LIBRARY_RUNTIME =
      CelRuntimeFactory.plannerRuntimeBuilder()
          .setOptions(OPTIONS)
          .addLibraries(MATH, STRINGS)
          .addFunctionBindings(
              Arrays.stream(NumericFunction.values()).map(NumericFunction::createBinding).toList())
          .build();

  static final CelRuntime RUNTIME =
      LIBRARY_RUNTIME
          .toRuntimeBuilder()
          .addFunctionBindings(DialectOverrides.createBindings(LIBRARY_RUNTIME))
          .build();

  private CelEnvironment() {}

  /**
   * Returns a type checker's builder for {@code parsed}, without variables. The checker rebuilds
   * its function table for every expression, so one that calls only standard functions gets just
   * those.
   */
  static CelCheckerBuilder createCheckerBuilder(CelAbstractSyntaxTree parsed) {
    Set<String> called =
        CelNavigableAst.fromAst(parsed)
            .getRoot()
            .allNodes()
            .filter(node -> node.getKind() == Kind.CALL)
            .map(node -> node.expr().call().function())
            .collect(Collectors.toSet());
    List<StandardFunction> standard =
        Arrays.stream(StandardFunction.values())
            .filter(function -> called.contains(function.functionName()))
            .toList();
    CelCheckerBuilder checker = CelCompilerFactory.standardCelCheckerBuilder().setOptions(OPTIONS);
    if (standard.size() != called.size() || standard.isEmpty()) {
      return checker.addLibraries(MATH, STRINGS).addFunctionDeclarations(ADDED_FUNCTIONS);
    }
    return checker
        .setStandardEnvironmentEnabled(false)
        .setStandardDeclarations(
            CelStandardDeclarations.newBuilder().includeFunctions(standard).build());
  }

  static CelType toCelType(ValueType type) {
    return switch (type) {
      case BOOL -> SimpleType.BOOL;
      case INT32, INT64 -> SimpleType.INT;
      case FLOAT32, FLOAT64 -> SimpleType.DOUBLE;
      case STRING -> SimpleType.STRING;
      case BYTES -> SimpleType.BYTES;
      case TIMESTAMP -> SimpleType.TIMESTAMP;
      default -> ListType.create(toCelType(type.getElementType()));
    };
  }

  /** Returns the names of the functions in {@code namespace}, such as {@code math.sqrt}. */
  static List<String> listFunctions(String namespace) {
    return Stream.concat(MATH.functions().stream(), ADDED_FUNCTIONS.stream())
        .map(CelFunctionDecl::name)
        .filter(name -> name.startsWith(namespace + "."))
        .toList();
  }
}
