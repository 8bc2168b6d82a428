package io.foldlake.integration;

import java.util.Set;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.connector.datagen.table.DataGenTableSourceFactory;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.connector.source.ScanTableSource;
import org.apache.flink.table.factories.DynamicTableSourceFactory;

/** The connector {@code test-upserts}: generated rows that are declared as an upsert stream. */
public final class UpsertSourceFactory implements DynamicTableSourceFactory {
  private record UpsertSource(ScanTableSource generator) implements ScanTableSource {
    @Override
    public ChangelogMode getChangelogMode() {
      return ChangelogMode.upsert(/* keyOnlyDeletes= */ false);
    }

    @Override
    public ScanRuntimeProvider getScanRuntimeProvider(ScanContext context) {
      return generator.getScanRuntimeProvider(context);
    }

    @Override
    public DynamicTableSource copy() {
      return this;
    }

    @Override
    public String asSummaryString() {
      return "Upserts";
    }
  }

  @Override
  public DynamicTableSource createDynamicTableSource(Context context) {
    return new UpsertSource(
        (ScanTableSource) new DataGenTableSourceFactory().createDynamicTableSource(context));
  }

  @Override
  public String factoryIdentifier() {
    return "test-upserts";
  }

  @Override
  public Set<ConfigOption<?>> requiredOptions() {
    return Set.of();
  }

  @Override
  public Set<ConfigOption<?>> optionalOptions() {
    return Set.of();
  }
}
