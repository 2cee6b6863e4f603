package dev.genlock.ingest.file;

/**
 * A value of a column without a declared type.
 *
 * @param text a string or a CSV cell as it is, or the JSON of any other value
 * @param isString whether the file states that it is a string, which a CSV file cannot
 */
public record UntypedValue(String text, boolean isString) {}
