package io.foldlake.flink.catalog;

import io.foldlake.flink.ConnectorOptions;
import java.util.Set;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.table.catalog.Catalog;
import org.apache.flink.table.factories.CatalogFactory;
import org.apache.flink.table.factories.FactoryUtil;

/** Creates the catalog of {@code 'type' = 'foldlake'}. */
public final class FoldlakeCatalogFactory implements CatalogFactory {
  @Override
  public String factoryIdentifier() {
    return ConnectorOptions.IDENTIFIER;
  }

  @Override
  public Set<ConfigOption<?>> requiredOptions() {
    return Set.of(ConnectorOptions.ENDPOINT);
  }

  @Override
  public Set<ConfigOption<?>> optionalOptions() {
    return ConnectorOptions.CONNECTION_OPTIONS;
  }

  @Override
  public Catalog createCatalog(Context context) {
    FactoryUtil.createCatalogFactoryHelper(this, context).validate();
    return new FoldlakeCatalog(context.getName(), context.getOptions());
  }
}
