package io.foldlake.transfer.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParquetExportTest {
  private static Field createStruct(String name, Field child) {
    return new Field(name, FieldType.nullable(ArrowType.Struct.INSTANCE), List.of(child));
  }

  @Test
  void refusesColumnThatIsNamedLikeNestedField(@TempDir Path directory) {
    Field city = Field.nullable("city", ArrowType.Utf8.INSTANCE);
    var schema =
        new Schema(
            List.of(
                createStruct("route", createStruct("stop", city)),
                createStruct("route.stop", city)));
    assertThatThrownBy(
            () -> ParquetExport.writeFile(directory.resolve("trips.parquet"), schema, () -> null))
        .hasMessageStartingWith("INVALID_ARGUMENT")
        .hasMessageContaining("path=route.stop");
    assertThat(directory).isEmptyDirectory();
  }
}
