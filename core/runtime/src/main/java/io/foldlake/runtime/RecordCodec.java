package io.foldlake.runtime;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.introspect.AccessorNamingStrategy;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.DefaultAccessorNamingStrategy;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.util.ByteBufferBackedInputStream;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Encodes records as CBOR maps of their components. Other methods of a record are not encoded. */
public final class RecordCodec {
  private static final ObjectMapper MAPPER = createMapperBuilder().build();

  private RecordCodec() {}

  /** Returns the configuration of this encoding, for codecs that extend it. */
  public static CBORMapper.Builder createMapperBuilder() {
    return CBORMapper.builder()
        .accessorNaming(
            new DefaultAccessorNamingStrategy.Provider() {
              @Override
              public AccessorNamingStrategy forRecord(MapperConfig<?> config, AnnotatedClass type) {
                return new ComponentNaming(config, type);
              }
            })
        .addModule(
            new SimpleModule()
                .addSerializer(BitSet.class, new BitSetSerializer())
                .addDeserializer(BitSet.class, new BitSetDeserializer()))
        .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS);
  }

  public static byte[] encodeRecord(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static <T> T decodeRecord(byte[] bytes, Class<T> type) {
    try {
      return MAPPER.readValue(bytes, type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Consumes {@code bytes} without copying them. */
  public static <T> T decodeRecord(ByteBuffer bytes, Class<T> type) {
    try {
      return MAPPER.readValue(new ByteBufferBackedInputStream(bytes), type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static final class BitSetSerializer extends JsonSerializer<BitSet> {
    @Override
    public void serialize(BitSet bits, JsonGenerator output, SerializerProvider context)
        throws IOException {
      output.writeBinary(bits.toByteArray());
    }
  }

  private static final class BitSetDeserializer extends JsonDeserializer<BitSet> {
    @Override
    public BitSet deserialize(JsonParser input, DeserializationContext context) throws IOException {
      return BitSet.valueOf(input.getBinaryValue());
    }
  }

  /** Recognizes component accessors only. Jackson's default adds every getX and isX method. */
  private static final class ComponentNaming extends DefaultAccessorNamingStrategy.RecordNaming {
    ComponentNaming(MapperConfig<?> config, AnnotatedClass type) {
      super(config, type);
    }

    @Override
    public @Nullable String findNameForRegularGetter(AnnotatedMethod method, String name) {
      return _fieldNames.contains(name) ? name : null;
    }

    @Override
    public @Nullable String findNameForIsGetter(AnnotatedMethod method, String name) {
      return null;
    }
  }
}
