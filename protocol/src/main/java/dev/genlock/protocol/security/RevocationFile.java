package dev.genlock.protocol.security;

import dev.genlock.core.error.GenlockException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The contents of a file of revoked token ids. Its first line states their count, so that a
 * truncated copy is detected. Files of releases up to 0.4.0 have no such line and may be empty, so
 * it is required only if the file of token keys has {@link #KEYS_MARKER}.
 */
public record RevocationFile(Path file, String text) {
  /** A line of the file of token keys, outside its PEM blocks. */
  public static final String KEYS_MARKER = "# The file of revoked tokens states their count.\n";

  private static final Pattern COUNT_LINE = Pattern.compile("# revoked tokens: (\\d{1,9})\\R");
  private static final Pattern INCOMPLETE_ID = Pattern.compile("[0-9a-f-]{1,35}");

  /** Matches may overlap, because an id can follow the start of another. */
  private static final Pattern TOKEN_ID =
      Pattern.compile("(?=(\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}))");

  public static RevocationFile read(Path file) {
    RevocationFile contents = new RevocationFile(file, PemFiles.readText(file));
    if (contents.text.contains("\0")) {
      throw contents.createTruncationError("is not UTF-8 text");
    }
    return contents;
  }

  public static boolean hasKeysMarker(String keysText) {
    return keysText.contains(KEYS_MARKER.strip());
  }

  public Set<String> parseIds() {
    return TOKEN_ID
        .matcher(text.toLowerCase(Locale.ROOT))
        .results()
        .map(match -> match.group(1))
        .collect(Collectors.toSet());
  }

  /** Returns these contents followed by {@code lines}, under a line with the new count. */
  public String formatWithCount(String lines) {
    String body = COUNT_LINE.matcher(text).replaceAll("");
    body += (body.isEmpty() || body.endsWith("\n") ? "" : "\n") + lines;
    return "# revoked tokens: " + new RevocationFile(file, body).parseIds().size() + "\n" + body;
  }

  /** Throws if the file has fewer ids than it states, or lacks a count that the keys require. */
  public void checkCount(Path keysFile) {
    Matcher countLine = COUNT_LINE.matcher(text);
    if (countLine.find()) {
      int idCount = parseIds().size();
      if (idCount < Integer.parseInt(countLine.group(1))) {
        throw createTruncationError(
            "has %d of %s token ids".formatted(idCount, countLine.group(1)));
      }
    } else if (hasKeysMarker(PemFiles.readText(keysFile))) {
      throw createTruncationError("lacks its first line, which states the count of token ids");
    }
  }

  void checkLastLine() {
    if (INCOMPLETE_ID.matcher(text.substring(text.lastIndexOf('\n') + 1)).matches()) {
      throw createTruncationError("ends within a token id");
    }
  }

  GenlockException createTruncationError(String evidence) {
    return GenlockException.invalidArgument(
        ("%s %s; copy it again from the credentials directory or another node."
                + " If no intact copy is left, run 'genlock token rotate-key --revoke-all' and copy node/")
            .formatted(file, evidence));
  }
}
