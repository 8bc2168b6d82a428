package io.foldlake.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLDecoder;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The HTTP paths of a gateway: the console's files and data, and the cluster's metrics. */
public final class ConsoleHandler extends ReadOnlyHandler {
  public static final List<String> PATH_PREFIXES = List.of("/console", "/metrics/cluster");

  private static final Pattern ASSET_PATH =
      Pattern.compile("/(console/[a-z-]+\\.(html|js|css|svg))");
  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "svg", "image/svg+xml");
  static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .build();

  private final ClusterInspector inspector;
  private final Predicate<String> isTableVisible;
  private final Supplier<Object> listQueries;

  /**
   * {@code isTableVisible}, which takes a table name, and {@code listQueries} are called on the
   * thread of the request.
   */
  public ConsoleHandler(
      ClusterInspector inspector, Predicate<String> isTableVisible, Supplier<Object> listQueries) {
    this.listQueries = listQueries;
    this.inspector = inspector;
    this.isTableVisible = isTableVisible;
  }

  @Override
  Response createResponse(URI uri) throws IOException {
    return switch (uri.getRawPath()) {
      case "/metrics/cluster" -> Metrics.describeCluster(getVisibleReport());
      case "/console" -> Response.createRedirect("console/");
      case "/console/" -> readAsset("/console/index.html");
      case "/console/api/cluster" -> {
        ClusterReport report = getVisibleReport();
        yield encodeJson(Map.of("cluster", report, "problems", Diagnosis.findProblems(report)));
      }
      case "/console/api/queries" -> encodeJson(listQueries.get());
      case "/console/api/table" -> encodeJson(inspector.readTableDetail(getTableName(uri)));
      default -> readAsset(uri.getRawPath());
    };
  }

  private ClusterReport getVisibleReport() {
    return inspector.getRecentReport().filterTables(isTableVisible);
  }

  private String getTableName(URI uri) {
    String query = String.valueOf(uri.getRawQuery());
    if (!query.matches("name=[^&]+")) {
      throw FoldlakeException.invalidArgument("expected the query name=TABLE");
    }
    String name = URLDecoder.decode(query.substring("name=".length()), UTF_8);
    if (!isTableVisible.test(name)) {
      throw new FoldlakeException(
          ErrorCode.PERMISSION_DENIED, "the token has no right on table=" + name);
    }
    return name;
  }

  private static Response encodeJson(Object value) throws IOException {
    return Response.createContent("application/json", MAPPER.writeValueAsBytes(value));
  }

  private static Response readAsset(String path) throws IOException {
    Matcher matcher = ASSET_PATH.matcher(path);
    try (InputStream asset =
        matcher.matches() ? ConsoleHandler.class.getResourceAsStream(matcher.group(1)) : null) {
      return asset == null
          ? Response.createText(404, "the console has no such file")
          : Response.createContent(
              String.valueOf(CONTENT_TYPES.get(matcher.group(2))), asset.readAllBytes());
    }
  }
}
