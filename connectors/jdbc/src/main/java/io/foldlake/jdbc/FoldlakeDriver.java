package io.foldlake.jdbc;

import java.sql.Connection;
import java.sql.Driver;
import java.sql.DriverManager;
import java.sql.DriverPropertyInfo;
import java.sql.SQLException;
import java.util.Objects;
import java.util.Properties;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/** The driver for {@code jdbc:foldlake://} URLs; see docs/using/jdbc.md. */
public final class FoldlakeDriver implements Driver {
  static final String VERSION =
      Objects.requireNonNullElse(
          FoldlakeDriver.class.getPackage().getImplementationVersion(), "development");

  static {
    try {
      DriverManager.registerDriver(new FoldlakeDriver());
    } catch (SQLException e) {
      throw new ExceptionInInitializerError(e);
    }
  }

  @Override
  public @Nullable Connection connect(String url, @Nullable Properties properties)
      throws SQLException {
    if (!acceptsURL(url)) {
      return null;
    }
    try {
      return new FoldlakeConnection(
          ConnectionUrl.parseUrl(url, properties == null ? new Properties() : properties));
    } catch (RuntimeException e) {
      throw SqlErrors.convertFailure(e);
    }
  }

  @Override
  public boolean acceptsURL(@Nullable String url) {
    return url != null && url.startsWith(ConnectionUrl.PREFIX);
  }

  @Override
  public DriverPropertyInfo[] getPropertyInfo(String url, @Nullable Properties properties) {
    return ConnectionUrl.PROPERTY_DESCRIPTIONS.entrySet().stream()
        .map(entry -> {
          var property =
              new DriverPropertyInfo(
                  entry.getKey(),
                  properties == null ? null : properties.getProperty(entry.getKey()));
          property.description = entry.getValue();
          return property;
        })
        .toArray(DriverPropertyInfo[]::new);
  }

  /** Returns 0 for a version without numbers. */
  static int parseVersionPart(String version, int index) {
    return version.matches("\\d+\\.\\d.*") ? Integer.parseInt(version.split("\\D")[index]) : 0;
  }

  @Override
  public int getMajorVersion() {
    return parseVersionPart(VERSION, 0);
  }

  @Override
  public int getMinorVersion() {
    return parseVersionPart(VERSION, 1);
  }

  @Override
  public boolean jdbcCompliant() {
    return false;
  }

  @Override
  public Logger getParentLogger() {
    return Logger.getLogger(FoldlakeDriver.class.getPackageName());
  }
}
