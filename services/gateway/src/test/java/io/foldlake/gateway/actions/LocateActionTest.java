package io.foldlake.gateway.actions;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.gateway.FakeTable;
import io.foldlake.server.api.TableHandle;
import org.junit.jupiter.api.Test;

class LocateActionTest {
  private static final int OWNER_COUNT = 8;

  @Test
  void recommendsPartitionsAtFirstLargeSnapshotAfterSmallOnes() {
    FakeTable table = new FakeTable();
    TableHandle handle = table.createService().openTable("fake", null);
    for (int index = 0; index < 20; index++) {
      table.publishSnapshot(FakeTable.generateRows(10, 100));
    }
    assertThat(LocateAction.shouldPartition(handle, 20, OWNER_COUNT)).isFalse();
    table.publishSnapshot(FakeTable.generateRows(5000, 1000));
    assertThat(LocateAction.shouldPartition(handle, 20, OWNER_COUNT)).isTrue();
  }
}
