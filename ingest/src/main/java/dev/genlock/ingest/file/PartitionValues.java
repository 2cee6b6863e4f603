package dev.genlock.ingest.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.genlock.core.error.GenlockException;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The field values in the names of the directories above a file, such as {@code ds=2027-01-07}, as
 * Hive, Spark and Arrow write them. Of two directories for one field, the inner one applies.
 */
record PartitionValues(Map<Integer, String> textsByField) {
  static final PartitionValues NONE = new PartitionValues(Map.of());

  private static final String NULL_TEXT = "__HIVE_DEFAULT_PARTITION__";
  private static final Pattern ESCAPES = Pattern.compile("(?:%\\p{XDigit}{2})+");

  static PartitionValues parsePath(DataFile file, FieldMatcher matcher) {
    Map<Integer, String> textsByField = new HashMap<>();
    List<String> names = file.location().toAbsolute().listNames();
    for (int index = 0; index < names.size() - 1; index++) {
      String[] partition = names.get(index).split("=", 2);
      int field = partition.length == 2 ? matcher.findField(unescapeText(partition[0])) : -1;
      if (field >= 0) {
        textsByField.put(field, unescapeText(partition[1]));
      }
    }
    return new PartitionValues(textsByField);
  }

  /**
   * Returns the value of {@code field}, whose index is {@code fieldIndex}, or null if it has none.
   */
  @Nullable Object convertValue(int fieldIndex, Field field, FieldConverter converter) {
    String text = textsByField.getOrDefault(fieldIndex, NULL_TEXT);
    if (text.equals(NULL_TEXT) || converter.options().nullTexts().contains(text)) {
      return null;
    }
    try {
      return converter.convertValue(field, text);
    } catch (GenlockException e) {
      throw e.withContext("directory name");
    }
  }

  /** Unlike in a URL's query, a plus sign and a percent sign without two digits are literal. */
  private static String unescapeText(String text) {
    return ESCAPES
        .matcher(text)
        .replaceAll(escapes -> Matcher.quoteReplacement(URLDecoder.decode(escapes.group(), UTF_8)));
  }
}
