package io.foldlake.flink.source;

import java.io.IOException;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.core.memory.DataInputDeserializer;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputSerializer;
import org.apache.flink.core.memory.DataOutputView;
import org.apache.flink.util.function.BiConsumerWithException;
import org.apache.flink.util.function.BiFunctionWithException;

/** Writes a type of the source's state in its latest format version, and reads every version. */
record StateSerializer<T>(
    int latestVersion,
    BiConsumerWithException<T, DataOutputView, IOException> writer,
    BiFunctionWithException<DataInputView, Integer, T, IOException> reader)
    implements SimpleVersionedSerializer<T> {

  @Override
  public int getVersion() {
    return latestVersion;
  }

  @Override
  public byte[] serialize(T value) throws IOException {
    DataOutputSerializer output = new DataOutputSerializer(64);
    writer.accept(value, output);
    return output.getCopyOfBuffer();
  }

  @Override
  public T deserialize(int version, byte[] bytes) throws IOException {
    if (version > latestVersion) {
      throw new IOException(
          "The source's state has version="
              + version
              + ", expected at most version="
              + latestVersion);
    }
    return reader.apply(new DataInputDeserializer(bytes), version);
  }
}
