package io.foldlake.flink;

import static org.apache.flink.configuration.ConfigOptions.key;

import java.util.Set;
import org.apache.flink.configuration.ConfigOption;

/** The options of the catalog and of its tables. docs/using/flink.md describes them. */
public final class ConnectorOptions {
  public static final String IDENTIFIER = "foldlake";

  /** What a streaming source without restored state reads. */
  public enum ScanMode {
    SNAPSHOT,
    CHANGES,
    CONSUMER
  }

  public static final ConfigOption<String> ENDPOINT = key("endpoint").stringType().noDefaultValue();
  public static final ConfigOption<String> TOKEN_FILE =
      key("token-file").stringType().noDefaultValue();
  public static final ConfigOption<String> CA_FILE = key("ca-file").stringType().noDefaultValue();
  public static final ConfigOption<Boolean> DISCOVERY =
      key("discovery").booleanType().defaultValue(true);

  /** The optional options that a catalog passes on to its tables. */
  public static final Set<ConfigOption<?>> CONNECTION_OPTIONS =
      Set.of(TOKEN_FILE, CA_FILE, DISCOVERY);

  public static final ConfigOption<String> TABLE = key("table").stringType().noDefaultValue();
  public static final ConfigOption<ScanMode> SCAN_MODE =
      key("scan.mode").enumType(ScanMode.class).defaultValue(ScanMode.SNAPSHOT);
  public static final ConfigOption<Long> SCAN_SNAPSHOT_ID =
      key("scan.snapshot-id").longType().noDefaultValue();
  public static final ConfigOption<String> SCAN_TABLE_ID =
      key("scan.table-id").stringType().noDefaultValue();
  public static final ConfigOption<Long> SCAN_STOP_SNAPSHOT_ID =
      key("scan.stop-snapshot-id").longType().noDefaultValue();
  public static final ConfigOption<String> SCAN_CONSUMER =
      key("scan.consumer").stringType().noDefaultValue();

  /**
   * Off by default, because the gateway then decodes the changelog for this reader. Turn it on when
   * most updates change none of the job's columns; see journal/flink-connector.md.
   */
  public static final ConfigOption<Boolean> SCAN_SKIP_UNCHANGED_UPDATES =
      key("scan.skip-unchanged-updates").booleanType().defaultValue(false);

  public static final ConfigOption<Boolean> SINK_ALLOW_REPLAY =
      key("sink.allow-replay").booleanType().defaultValue(false);

  /**
   * The sink requests before-images unless this is false, which it accepts only for plans that are
   * exact without them. True also lets Flink keep an upsert stream in state, and so drop its
   * deletes of keys that the job has not seen. See journal/bugs/flink-sink-differs-from-batch.md.
   */
  public static final ConfigOption<Boolean> SINK_BEFORE_IMAGES =
      key("sink.before-images").booleanType().noDefaultValue();

  /** Declares that no other statement of the job writes this statement's keys. */
  public static final ConfigOption<Boolean> SINK_DISJOINT_KEYS =
      key("sink.disjoint-keys").booleanType().defaultValue(false);

  /**
   * Accepts an aggregate without GROUP BY, which has no row while its input is empty. Turn it on if
   * that input always has a row; see journal/bugs/flink-global-aggregate-of-no-rows.md.
   */
  public static final ConfigOption<Boolean> SINK_ALLOW_EMPTY_AGGREGATE =
      key("sink.allow-empty-aggregate").booleanType().defaultValue(false);

  /**
   * Accepts event-time operators that ignore a late change of a Foldlake table. Turn it on if no
   * row changes after its window has closed; see journal/bugs/flink-windows-ignore-late-changes.md.
   */
  public static final ConfigOption<Boolean> SINK_ALLOW_LATE_CHANGES =
      key("sink.allow-late-changes").booleanType().defaultValue(false);

  /** The catalog's name for the bucket count, beside the table's own options. */
  public static final String BUCKET_COUNT = "bucket_count";

  private ConnectorOptions() {}
}
