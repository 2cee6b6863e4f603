package dev.genlock.core.definition;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;
import static dev.genlock.core.error.GenlockException.limitExceeded;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.api.lowlevel.Parse;
import org.snakeyaml.engine.v2.events.CollectionEndEvent;
import org.snakeyaml.engine.v2.events.CollectionStartEvent;
import org.snakeyaml.engine.v2.events.Event;
import org.snakeyaml.engine.v2.events.ScalarEvent;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.Node;

/** Parses definition files: YAML 1.2, of which JSON is a subset, with any number of documents. */
public final class DefinitionParser {
  public static final int MAX_FILE_LENGTH = 16 << 20;
  private static final int MAX_DEPTH = 16;
  private static final int MAX_ALIAS_COUNT = 1000;
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private static final List<String> DOCUMENT_KEYS =
      List.of("entities", "sources", "views", "request_views");
  private static final List<String> ENTITY_KEYS =
      List.of("name", "key", "type", "description", "owner");
  private static final List<String> SOURCE_KEYS =
      List.of(
          "name",
          "entities",
          "timestamp_field",
          "event_id",
          "groupings",
          "max_idle",
          "initial_load",
          "max_lag",
          "retention",
          "inputs",
          "tie_order",
          "revision",
          "columns",
          "description",
          "owner");
  private static final List<String> COLUMN_KEYS =
      List.of("name", "type", "length", "unit", "description");
  private static final List<String> VIEW_KEYS =
      List.of("name", "source", "group_by", "max_staleness", "features", "description", "owner");
  private static final List<String> REQUEST_VIEW_KEYS =
      List.of("name", "request", "inputs", "features", "description", "owner");
  private static final List<String> FEATURE_KEYS =
      List.of("name", "type", "length", "unit", "expression", "dialect", "description");
  private static final List<String> VIEW_FEATURE_KEYS =
      Stream.concat(FEATURE_KEYS.stream(), AggregateParser.FEATURE_KEYS.stream()).toList();

  private DefinitionParser() {}

  /**
   * Parses one file. Combine several with {@link DefinitionDocument#merge}.
   *
   * @param fileName the name that error messages use
   */
  public static DefinitionDocument parse(String fileName, String text) {
    return parse(fileName, text, length -> {});
  }

  /**
   * Like {@link #parse(String, String)}. Before any alias is expanded, {@code countAliasedText}
   * gets the length of the text that each one repeats, and may throw.
   */
  public static DefinitionDocument parse(
      String fileName, String text, LongConsumer countAliasedText) {
    if (text.length() > MAX_FILE_LENGTH) {
      throw limitExceeded(
          "%s has %d characters; the limit is %d"
              .formatted(fileName, text.length(), MAX_FILE_LENGTH));
    }
    String content = text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
    if (content.stripLeading().startsWith("{")) {
      // JSON may be indented with tabs, which the YAML scanner rejects.
      content = content.replace('\t', ' ');
    }
    LoadSettings settings =
        LoadSettings.builder()
            .setCodePointLimit(MAX_FILE_LENGTH)
            .setMaxAliasesForCollections(MAX_ALIAS_COUNT)
            .build();
    List<DefinitionDocument> documents = new ArrayList<>();
    try {
      checkEvents(fileName, content, new Parse(settings).parseString(content), countAliasedText);
      for (Node root : new Compose(settings).composeAllFromString(content)) {
        if (!YamlMapping.isNull(root)) {
          documents.add(parseDocument(new YamlMapping(fileName, "", root, DOCUMENT_KEYS)));
        }
      }
    } catch (MarkedYamlEngineException e) {
      String location = YamlMapping.formatLocation(fileName, e.getProblemMark());
      throw invalidArgument(location + ": invalid YAML: " + e.getProblem());
    } catch (YamlEngineException e) {
      throw invalidArgument(fileName + ": invalid YAML: " + e.getMessage());
    }
    if (documents.isEmpty()) {
      throw invalidArgument(fileName + " is empty; expected the keys " + DOCUMENT_KEYS);
    }
    return DefinitionDocument.merge(documents);
  }

  /** Rejects deep nesting, on which the composer would recurse, and tags, which drop text. */
  private static void checkEvents(
      String fileName, String content, Iterable<Event> events, LongConsumer countAliasedText) {
    int depth = 0;
    List<String> lines = content.contains("//") ? content.lines().toList() : List.of();
    boolean followsExpressionKey = false;
    AliasMeter aliases = new AliasMeter(countAliasedText);
    for (Event event : events) {
      aliases.addEvent(event);
      if (event instanceof CollectionStartEvent && ++depth > MAX_DEPTH) {
        throw limitExceeded(
            formatLocation(fileName, event) + ": nesting exceeds " + MAX_DEPTH + " levels");
      } else if (event instanceof CollectionEndEvent) {
        depth--;
      } else if (event instanceof ScalarEvent scalar && scalar.getTag().isPresent()) {
        // YAML reads the unquoted expression `! a` as the text `a` with the tag `!`.
        throw invalidArgument(
            "%s: %s is a YAML tag; put the whole value in quotes"
                .formatted(formatLocation(fileName, event), formatValue(scalar.getTag().get())));
      } else if (event instanceof ScalarEvent scalar && followsExpressionKey) {
        checkComments(fileName, scalar, lines);
      }
      followsExpressionKey =
          event instanceof ScalarEvent scalar
              && (scalar.getValue().equals("expression") || scalar.getValue().equals("filter"));
    }
  }

  /**
   * YAML joins the lines of every scalar but a literal one, so a comment could hide later lines.
   */
  private static void checkComments(String fileName, ScalarEvent expression, List<String> lines) {
    int firstLine = expression.getStartMark().orElseThrow().getLine();
    int lastLine = expression.getEndMark().orElseThrow().getLine();
    if (firstLine == lastLine || expression.isLiteral()) {
      return;
    }
    for (String comment : ExpressionText.listComments(expression.getValue())) {
      if (lines
          .subList(Math.min(firstLine, lines.size()), Math.min(lastLine + 1, lines.size()))
          .stream()
          .noneMatch(line -> line.contains(comment.strip()))) {
        throw invalidArgument(
            "%s: the comment %s includes the next line of the expression, because YAML joins its lines; write \"expression: |\""
                .formatted(formatLocation(fileName, expression), formatValue(comment)));
      }
    }
  }

  private static String formatLocation(String fileName, Event event) {
    return YamlMapping.formatLocation(fileName, event.getStartMark());
  }

  private static DefinitionDocument parseDocument(YamlMapping root) {
    return new DefinitionDocument(
        parseSection(root, "entities", ENTITY_KEYS, DefinitionParser::parseEntity),
        parseSection(root, "sources", SOURCE_KEYS, DefinitionParser::parseSource),
        parseSection(root, "views", VIEW_KEYS, DefinitionParser::parseView),
        parseSection(root, "request_views", REQUEST_VIEW_KEYS, DefinitionParser::parseRequestView));
  }

  private static <T> List<T> parseSection(
      YamlMapping root, String key, List<String> allowedKeys, Function<YamlMapping, T> parser) {
    return root.hasValue(key) ? root.parseMappings(key, allowedKeys, parser) : List.of();
  }

  private static EntityDefinition parseEntity(YamlMapping entity) {
    String name = entity.getText("name");
    String key = entity.getText("key");
    ValueType type = entity.parseText("type", ValueType::parse);
    return entity.construct(() -> new EntityDefinition(name, key, type));
  }

  private static SourceDeclaration parseSource(YamlMapping source) {
    SourceDeclaration.Events events = AggregateParser.parseEvents(source);
    SourceDeclaration.GroupingDeclaration first =
        events != null
            ? events.groupings().get(0)
            : new SourceDeclaration.GroupingDeclaration(
                source.getTexts("entities"),
                source.hasValue("retention") ? parseDuration(source, "retention") : null);
    // The status INCOMPLETE protects the aggregates of a source that was never loaded.
    InitialLoad defaultLoad = events == null ? InitialLoad.REQUIRED : InitialLoad.NONE;
    return new SourceDeclaration(
        source.getLocation(),
        source.getText("name"),
        first.entities(),
        source.getText("timestamp_field"),
        source.findText("revision"),
        source.parseMappings("columns", COLUMN_KEYS, DefinitionParser::parseColumn),
        source.hasValue("initial_load")
            ? source.parseText("initial_load", DefinitionParser::parseInitialLoad)
            : defaultLoad,
        parseDuration(source, "max_lag"),
        first.retention(),
        source.hasValue("inputs") ? source.getTexts("inputs") : null,
        source.hasValue("tie_order") ? source.parseText("tie_order", TieOrder::parse) : null,
        source.findText("description"),
        source.findText("owner"),
        events);
  }

  private static ColumnDefinition parseColumn(YamlMapping column) {
    String name = column.getText("name");
    ValueType type = column.parseText("type", ValueType::parse);
    String unit = column.findText("unit");
    String description = column.findText("description");
    Integer length = parseLength(column);
    return column.construct(() -> new ColumnDefinition(name, type, unit, description, length));
  }

  private static ViewDeclaration parseView(YamlMapping view) {
    String source = view.getText("source");
    GenerationName generation =
        source.contains("@") ? view.parseText("source", GenerationName::parse) : null;
    return new ViewDeclaration(
        view.getLocation(),
        view.getText("name"),
        generation == null ? source : generation.name(),
        generation == null ? null : Integer.valueOf(generation.number()),
        view.hasValue("group_by") ? view.getTexts("group_by") : null,
        view.parseMappings("features", VIEW_FEATURE_KEYS, DefinitionParser::parseFeature),
        parseDuration(view, "max_staleness"),
        view.findText("description"),
        view.findText("owner"));
  }

  private static RequestViewDeclaration parseRequestView(YamlMapping view) {
    return new RequestViewDeclaration(
        view.getLocation(),
        view.getText("name"),
        parseSection(view, "request", COLUMN_KEYS, DefinitionParser::parseColumn),
        view.hasValue("inputs")
            ? view.parseEntries("inputs", RequestViewDeclaration.Input::parse)
            : Map.of(),
        view.parseMappings("features", FEATURE_KEYS, DefinitionParser::parseFeature),
        view.findText("description"),
        view.findText("owner"));
  }

  private static FeatureDefinition parseFeature(YamlMapping feature) {
    String name = feature.getText("name");
    ValueType type = feature.parseText("type", ValueType::parse);
    String unit = feature.findText("unit");
    String expression = feature.findText("expression");

    String description = feature.findText("description");
    Integer dialect =
        feature.hasValue("dialect") ? feature.parseText("dialect", Dialects::parse) : null;
    Integer length = parseLength(feature);
    Aggregation aggregation = AggregateParser.parseAggregation(feature);
    return feature.construct(
        () ->
            new FeatureDefinition(
                name, type, unit, expression, description, dialect, length, aggregation));
  }

  private static @Nullable Integer parseLength(YamlMapping field) {
    return !field.hasValue("length")
        ? null
        : field.parseText(
            "length",
            text -> {
              if (!text.matches("\\d{1,9}")) {
                throw invalidArgument(
                    formatValue(text) + " is invalid; expected a positive integer");
              }
              return Integer.valueOf(text);
            });
  }

  private static @Nullable Duration parseDuration(YamlMapping mapping, String key) {
    return mapping.<@Nullable Duration>parseText(key, Durations::parse);
  }

  private static InitialLoad parseInitialLoad(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "required" -> InitialLoad.REQUIRED;
      case "none" -> InitialLoad.NONE;
      default ->
          throw invalidArgument(formatValue(text) + " is invalid; expected required or none");
    };
  }
}
