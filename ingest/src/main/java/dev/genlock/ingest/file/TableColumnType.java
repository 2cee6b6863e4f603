package dev.genlock.ingest.file;

/**
 * The type of a column of a Delta Lake or Iceberg table.
 *
 * @param elementType the DuckDB type of its values, or of their innermost elements
 * @param listDepth how many lists enclose such an element
 */
public record TableColumnType(String elementType, int listDepth) {
  public static final TableColumnType TEXT = of("VARCHAR");

  public static TableColumnType of(String sqlType) {
    return new TableColumnType(sqlType, 0);
  }

  public static TableColumnType createDecimal(int precision, int scale) {
    return of("DECIMAL(%d, %d)".formatted(precision, scale));
  }

  /** A list of decimals stays JSON text, whose numbers DuckDB would round to doubles. */
  public TableColumnType toList() {
    return elementType.startsWith("DECIMAL")
        ? TEXT
        : new TableColumnType(elementType, listDepth + 1);
  }

  /** Returns the SQL that converts {@code text}, that of an {@link UntypedValue}, to this type. */
  public String formatConversion(String text) {
    if (listDepth > 0) {
      String element = "element" + listDepth;
      return "list_transform(json_extract_string(%s, '$[*]'), lambda %s: %s)"
          .formatted(
              text,
              element,
              new TableColumnType(elementType, listDepth - 1).formatConversion(element));
    }
    return switch (elementType) {
      case "BLOB" -> "from_base64(%s)".formatted(text);
      // JSON has NaN and the infinities as strings.
      case "FLOAT", "DOUBLE" -> "trim(%s, '\"')::%s".formatted(text, elementType);
      case "DATE" -> text + "::TIMESTAMP::DATE";
      default -> text + "::" + elementType;
    };
  }
}
