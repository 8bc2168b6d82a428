package io.foldlake.flink.source;

import java.io.IOException;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.core.memory.DataInputDeserializer;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputSerializer;
import org.apache.flink.core.memory.DataOutputView;
import org.apache.flink.util.function.BiConsumerWithException;
import org.apache.flink.util.function.FunctionWithException;

/** Gives a type of the source's state its format version. */
record StateSerializer<T>(
    BiConsumerWithException<T, DataOutputView, IOException> writer,
    FunctionWithException<DataInputView, T, IOException> reader)
    implements SimpleVersionedSerializer<T> {
  private static final int VERSION = 1;

  @Override
  public int getVersion() {
    return VERSION;
  }

  @Override
  public byte[] serialize(T value) throws IOException {
    DataOutputSerializer output = new DataOutputSerializer(64);
    writer.accept(value, output);
    return output.getCopyOfBuffer();
  }

  @Override
  public T deserialize(int version, byte[] bytes) throws IOException {
    if (version != VERSION) {
      throw new IOException(
          "The source's state has version=" + version + ", expected version=" + VERSION);
    }
    return reader.apply(new DataInputDeserializer(bytes));
  }
}
