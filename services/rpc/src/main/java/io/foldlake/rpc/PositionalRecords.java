package io.foldlake.rpc;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DatabindContext;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.deser.Deserializers;
import com.fasterxml.jackson.databind.deser.ResolvableDeserializer;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.Serializers;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a record as an array of its components. Jackson's own array shape ignores surplus
 * elements and cannot decode recursive records. See journal/cheap-messages.md.
 */
public final class PositionalRecords extends SimpleModule {
  private static final long serialVersionUID = 1L;

  PositionalRecords() {}

  /** Returns whether {@code type} is a record with components that declares no other encoding. */
  public static boolean isPositional(Class<?> type) {
    return type.isRecord()
        && type.getRecordComponents().length > 0
        && !type.isAnnotationPresent(JsonFormat.class)
        && Stream.of(type.getDeclaredMethods())
            .noneMatch(method -> method.isAnnotationPresent(JsonValue.class));
  }

  @Override
  public void setupModule(SetupContext context) {
    context.addSerializers(
        new Serializers.Base() {
          @Override
          public @Nullable JsonSerializer<?> findSerializer(
              SerializationConfig config, JavaType type, BeanDescription description) {
            return isPositional(type.getRawClass()) ? new RecordSerializer(type) : null;
          }
        });
    context.addDeserializers(
        new Deserializers.Base() {
          @Override
          public @Nullable JsonDeserializer<?> findBeanDeserializer(
              JavaType type, DeserializationConfig config, BeanDescription description) {
            return isPositional(type.getRawClass()) ? new RecordDeserializer(type) : null;
          }
        });
  }

  private static JavaType resolveComponentType(
      DatabindContext context, JavaType recordType, RecordComponent component) {
    return context
        .getTypeFactory()
        .resolveMemberType(component.getGenericType(), recordType.getBindings());
  }

  private static final class RecordSerializer extends JsonSerializer<Object> {
    private final JavaType type;
    private final RecordComponent[] components;

    /** They all run the same compiled code, whereas each reflective accessor gets its own class. */
    private final VarHandle[] fields;

    /** Found at the first use, since a record can contain its own type. */
    private volatile @Nullable JsonSerializer<?> @Nullable [] cachedSerializers;

    RecordSerializer(JavaType type) {
      this.type = type;
      components = type.getRawClass().getRecordComponents();
      fields = Stream.of(components).map(RecordSerializer::findField).toArray(VarHandle[]::new);
    }

    private static VarHandle findField(RecordComponent component) {
      Class<?> recordClass = component.getDeclaringRecord();
      try {
        return MethodHandles.privateLookupIn(recordClass, MethodHandles.lookup())
            .findVarHandle(recordClass, component.getName(), component.getType());
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException("cannot read component=" + component, e);
      }
    }

    /** An element is null where the class of the value selects the serializer. */
    private @Nullable JsonSerializer<?>[] getSerializers(SerializerProvider context)
        throws JsonMappingException {
      @Nullable JsonSerializer<?>[] serializers = cachedSerializers;
      if (serializers == null) {
        serializers = new JsonSerializer<?>[components.length];
        for (int index = 0; index < components.length; index++) {
          JavaType componentType = resolveComponentType(context, type, components[index]);
          if (componentType.isFinal() || componentType.isContainerType()) {
            serializers[index] = context.findTypedValueSerializer(componentType, false, null);
          }
        }
        cachedSerializers = serializers;
      }
      return serializers;
    }

    @Override
    @SuppressWarnings("unchecked")
    public void serialize(Object record, JsonGenerator output, SerializerProvider context)
        throws IOException {
      @Nullable JsonSerializer<?>[] serializers = getSerializers(context);
      output.writeStartArray(record, fields.length);
      for (int index = 0; index < fields.length; index++) {
        Class<?> componentClass = components[index].getType();
        VarHandle field = fields[index];
        if (componentClass == long.class) {
          output.writeNumber((long) field.get(record));
        } else if (componentClass == int.class) {
          output.writeNumber((int) field.get(record));
        } else if (componentClass == boolean.class) {
          output.writeBoolean((boolean) field.get(record));
        } else {
          Object value = field.get(record);
          var serializer = (JsonSerializer<Object>) serializers[index];
          if (value == null || serializer == null) {
            context.defaultSerializeValue(value, output);
          } else {
            serializer.serialize(value, output, context);
          }
        }
      }
      output.writeEndArray();
    }

    @Override
    public void serializeWithType(
        Object record, JsonGenerator output, SerializerProvider context, TypeSerializer types)
        throws IOException {
      // A scalar token keeps the type serializer from opening the array.
      var typeId = types.writeTypePrefix(output, types.typeId(record, JsonToken.VALUE_STRING));
      serialize(record, output, context);
      types.writeTypeSuffix(output, typeId);
    }
  }

  private static final class RecordDeserializer extends JsonDeserializer<Object>
      implements ResolvableDeserializer {
    private final JavaType type;
    private final Constructor<?> constructor;
    private final JsonDeserializer<?>[] deserializers;

    RecordDeserializer(JavaType type) {
      this.type = type;
      Class<?>[] parameterTypes =
          Stream.of(type.getRawClass().getRecordComponents())
              .map(RecordComponent::getType)
              .toArray(Class<?>[]::new);
      try {
        constructor = type.getRawClass().getDeclaredConstructor(parameterTypes);
      } catch (NoSuchMethodException e) {
        throw new IllegalStateException("no canonical constructor in type=" + type, e);
      }
      constructor.setAccessible(true);
      deserializers = new JsonDeserializer<?>[parameterTypes.length];
    }

    @Override
    public boolean isCachable() {
      return true;
    }

    @Override
    public void resolve(DeserializationContext context) throws JsonMappingException {
      RecordComponent[] components = type.getRawClass().getRecordComponents();
      for (int index = 0; index < components.length; index++) {
        deserializers[index] =
            context.findRootValueDeserializer(
                resolveComponentType(context, type, components[index]));
      }
    }

    @Override
    public Object deserialize(JsonParser input, DeserializationContext context) throws IOException {
      checkShape(input.isExpectedStartArrayToken(), context);
      Object[] values = new Object[deserializers.length];
      for (int index = 0; index < values.length; index++) {
        JsonToken token = input.nextToken();
        checkShape(token != JsonToken.END_ARRAY, context);
        if (token != JsonToken.VALUE_NULL) {
          values[index] = deserializers[index].deserialize(input, context);
        }
      }
      checkShape(input.nextToken() == JsonToken.END_ARRAY, context);
      try {
        return constructor.newInstance(values);
      } catch (ReflectiveOperationException e) {
        throw context.instantiationException(
            type.getRawClass(), Objects.requireNonNullElse(e.getCause(), e));
      }
    }

    private void checkShape(boolean isValid, DeserializationContext context) throws IOException {
      if (!isValid) {
        context.reportInputMismatch(
            type, "type=%s requires an array of component_count=%d", type, deserializers.length);
      }
    }
  }
}
