package io.foldlake.jdbc;

import static io.foldlake.jdbc.SqlErrors.createReadOnlyError;
import static io.foldlake.jdbc.SqlErrors.createUnsupportedError;

import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.math.BigDecimal;
import java.net.URL;
import java.sql.Array;
import java.sql.Blob;
import java.sql.Clob;
import java.sql.Date;
import java.sql.NClob;
import java.sql.PreparedStatement;
import java.sql.Ref;
import java.sql.RowId;
import java.sql.SQLException;
import java.sql.SQLType;
import java.sql.SQLXML;
import java.sql.Time;
import java.sql.Timestamp;
import org.jspecify.annotations.Nullable;

/** The methods of {@link PreparedStatement} that reduce to {@code setObject} or are unsupported. */
@SuppressWarnings({"deprecation", "UngroupedOverloads"})
abstract class AbstractPreparedStatement extends FoldlakeStatement implements PreparedStatement {
  /** One more than a gateway accepts, so that it refuses a longer stream. */
  private static final int MAX_STREAM_LENGTH = (1 << 20) + 1;

  AbstractPreparedStatement(FoldlakeConnection connection) {
    super(connection);
  }

  @Override
  public void setNull(int index, int typeCode) throws SQLException {
    setObject(index, null);
  }

  @Override
  public void setNull(int index, int typeCode, String typeName) throws SQLException {
    setObject(index, null);
  }

  @Override
  public void setObject(int index, @Nullable Object value, SQLType type) throws SQLException {
    setObject(index, value, type.getVendorTypeNumber());
  }

  @Override
  public void setObject(int index, @Nullable Object value, SQLType type, int scale)
      throws SQLException {
    setObject(index, value, type.getVendorTypeNumber(), scale);
  }

  @Override
  public void setBoolean(int index, boolean value) throws SQLException {
    setObject(index, value);
  }

  @Override
  public void setByte(int index, byte value) throws SQLException {
    setObject(index, value);
  }

  @Override
  public void setShort(int index, short value) throws SQLException {
    setObject(index, value);
  }

  @Override
  public void setInt(int index, int value) throws SQLException {
    setObject(index, value);
  }

  @Override
  public void setLong(int index, long value) throws SQLException {
    setObject(index, value);
  }

  @Override
  public void setFloat(int index, float value) throws SQLException {
    setObject(index, value);
  }

  @Override
  public void setDouble(int index, double value) throws SQLException {
    setObject(index, value);
  }

  @Override
  public void setBigDecimal(int index, @Nullable BigDecimal value) throws SQLException {
    setObject(index, value);
  }

  @Override
  public void setString(int index, @Nullable String value) throws SQLException {
    setObject(index, value);
  }

  @Override
  public void setNString(int index, @Nullable String value) throws SQLException {
    setObject(index, value);
  }

  @Override
  public void setBytes(int index, byte @Nullable [] value) throws SQLException {
    setObject(index, value);
  }

  @Override
  public void setArray(int index, @Nullable Array value) throws SQLException {
    setObject(index, value);
  }

  @Override
  public void setDate(int index, @Nullable Date value) throws SQLException {
    setObject(index, value);
  }

  @Override
  public void setTime(int index, @Nullable Time value) throws SQLException {
    setObject(index, value);
  }

  @Override
  public void setTimestamp(int index, @Nullable Timestamp value) throws SQLException {
    setObject(index, value);
  }

  @Override
  public void setBinaryStream(int index, @Nullable InputStream stream) throws SQLException {
    setBinaryStream(index, stream, Long.MAX_VALUE);
  }

  @Override
  public void setBinaryStream(int index, @Nullable InputStream stream, int length)
      throws SQLException {
    setBinaryStream(index, stream, (long) length);
  }

  @Override
  public void setBinaryStream(int index, @Nullable InputStream stream, long length)
      throws SQLException {
    try {
      setObject(
          index,
          stream == null ? null : stream.readNBytes((int) Math.min(length, MAX_STREAM_LENGTH)));
    } catch (IOException | IllegalArgumentException e) {
      throw SqlErrors.convertFailure(e);
    }
  }

  @Override
  public void setCharacterStream(int index, @Nullable Reader reader) throws SQLException {
    setCharacterStream(index, reader, Long.MAX_VALUE);
  }

  @Override
  public void setCharacterStream(int index, @Nullable Reader reader, int length)
      throws SQLException {
    setCharacterStream(index, reader, (long) length);
  }

  @Override
  public void setCharacterStream(int index, @Nullable Reader reader, long length)
      throws SQLException {
    var text = new StringBuilder();
    try {
      for (int character;
          reader != null
              && text.length() < Math.min(length, MAX_STREAM_LENGTH)
              && (character = reader.read()) >= 0; ) {
        text.append((char) character);
      }
    } catch (IOException e) {
      throw SqlErrors.convertFailure(e);
    }
    setObject(index, reader == null ? null : text);
  }

  @Override
  public void addBatch() throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public long executeLargeUpdate() throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public int executeUpdate() throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void setAsciiStream(int index, InputStream value) throws SQLException {
    throw createUnsupportedError("setAsciiStream");
  }

  @Override
  public void setAsciiStream(int index, InputStream value, int length) throws SQLException {
    throw createUnsupportedError("setAsciiStream");
  }

  @Override
  public void setAsciiStream(int index, InputStream value, long length) throws SQLException {
    throw createUnsupportedError("setAsciiStream");
  }

  @Override
  public void setBlob(int index, Blob value) throws SQLException {
    throw createUnsupportedError("setBlob");
  }

  @Override
  public void setBlob(int index, InputStream value) throws SQLException {
    throw createUnsupportedError("setBlob");
  }

  @Override
  public void setBlob(int index, InputStream value, long length) throws SQLException {
    throw createUnsupportedError("setBlob");
  }

  @Override
  public void setClob(int index, Clob value) throws SQLException {
    throw createUnsupportedError("setClob");
  }

  @Override
  public void setClob(int index, Reader value) throws SQLException {
    throw createUnsupportedError("setClob");
  }

  @Override
  public void setClob(int index, Reader value, long length) throws SQLException {
    throw createUnsupportedError("setClob");
  }

  @Override
  public void setNCharacterStream(int index, Reader value) throws SQLException {
    throw createUnsupportedError("setNCharacterStream");
  }

  @Override
  public void setNCharacterStream(int index, Reader value, long length) throws SQLException {
    throw createUnsupportedError("setNCharacterStream");
  }

  @Override
  public void setNClob(int index, NClob value) throws SQLException {
    throw createUnsupportedError("setNClob");
  }

  @Override
  public void setNClob(int index, Reader value) throws SQLException {
    throw createUnsupportedError("setNClob");
  }

  @Override
  public void setNClob(int index, Reader value, long length) throws SQLException {
    throw createUnsupportedError("setNClob");
  }

  @Override
  public void setRef(int index, Ref value) throws SQLException {
    throw createUnsupportedError("setRef");
  }

  @Override
  public void setRowId(int index, RowId value) throws SQLException {
    throw createUnsupportedError("setRowId");
  }

  @Override
  public void setSQLXML(int index, SQLXML value) throws SQLException {
    throw createUnsupportedError("setSQLXML");
  }

  @Override
  public void setURL(int index, URL value) throws SQLException {
    throw createUnsupportedError("setURL");
  }

  @Override
  public void setUnicodeStream(int index, InputStream value, int length) throws SQLException {
    throw createUnsupportedError("setUnicodeStream");
  }
}
