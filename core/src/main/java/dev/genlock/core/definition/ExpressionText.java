package dev.genlock.core.definition;

import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Removes formatting from CEL text, so that reformatting an expression keeps its fingerprint.
 *
 * <p>It works on tokens and not on the CEL library's syntax tree, so that a library upgrade cannot
 * change a fingerprint. One space remains wherever two tokens could otherwise merge.
 */
final class ExpressionText {
  private static final Pattern TOKEN =
      Pattern.compile(
          String.join(
              "|",
              "(?<blank>[ \\t\\r\\n\\f]++|//[^\\n]*+)",
              "[bB]?[rR][bB]?(?:\"\"\".*?\"\"\"|'''.*?'''|\"[^\"]*+\"|'[^']*+')",
              "\"\"\"(?:\\\\.|(?!\"\"\")[^\\\\])*+\"\"\"",
              "'''(?:\\\\.|(?!''')[^\\\\])*+'''",
              "\"(?:\\\\.|[^\"\\\\])*+\"",
              "'(?:\\\\.|[^'\\\\])*+'",
              "`[^`]*+`",
              "\\w++",
              "."),
          Pattern.DOTALL);
  private static final String TWO_CHARACTER_TOKENS = "== != <= >= && || //";

  private ExpressionText() {}

  static String normalize(String expression) {
    StringBuilder result = new StringBuilder(expression.length());
    boolean afterBlank = false;
    for (Matcher token = TOKEN.matcher(expression); token.find(); ) {
      if (token.start("blank") >= 0) {
        afterBlank = result.length() > 0;
        continue;
      }
      if (afterBlank
          && canMerge(result.charAt(result.length() - 1), expression.charAt(token.start()))) {
        result.append(' ');
      }
      result.append(expression, token.start(), token.end());
      afterBlank = false;
    }
    return result.toString();
  }

  /** Returns the comments of {@code expression}, each up to the end of its line. */
  static List<String> listComments(String expression) {
    return TOKEN
        .matcher(expression)
        .results()
        .map(MatchResult::group)
        .filter(token -> token.startsWith("//"))
        .toList();
  }

  private static boolean canMerge(char left, char right) {
    return (isLiteralPart(left) && isLiteralPart(right))
        || (Character.isDigit(left) && right == '.')
        || (left == '.' && Character.isDigit(right))
        || TWO_CHARACTER_TOKENS.contains("" + left + right);
  }

  private static boolean isLiteralPart(char c) {
    return Character.isLetterOrDigit(c) || c == '_' || c == '"' || c == '\'';
  }
}
