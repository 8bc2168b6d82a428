package io.foldlake.jdbc;

import static io.foldlake.jdbc.SqlErrors.createReadOnlyError;
import static io.foldlake.jdbc.SqlErrors.createUnsupportedError;

import java.io.InputStream;
import java.io.Reader;
import java.math.BigDecimal;
import java.net.URL;
import java.sql.Array;
import java.sql.Blob;
import java.sql.Clob;
import java.sql.Date;
import java.sql.NClob;
import java.sql.Ref;
import java.sql.ResultSet;
import java.sql.RowId;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.SQLXML;
import java.sql.Time;
import java.sql.Timestamp;
import org.jspecify.annotations.Nullable;

/** The methods of {@link ResultSet} that are constant or unsupported for a forward-only reader. */
@SuppressWarnings("deprecation")
abstract class ReadOnlyResultSet implements ResultSet, SelfWrapper {
  @Override
  public int getType() {
    return TYPE_FORWARD_ONLY;
  }

  @Override
  public int getConcurrency() {
    return CONCUR_READ_ONLY;
  }

  @Override
  public int getHoldability() {
    return HOLD_CURSORS_OVER_COMMIT;
  }

  @Override
  public int getFetchDirection() {
    return FETCH_FORWARD;
  }

  @Override
  public void setFetchDirection(int direction) throws SQLException {
    if (direction != FETCH_FORWARD) {
      throw createUnsupportedError("fetch direction=" + direction);
    }
  }

  @Override
  public int getFetchSize() {
    return 0;
  }

  @Override
  public void setFetchSize(int rowCount) {}

  @Override
  public @Nullable SQLWarning getWarnings() {
    return null;
  }

  @Override
  public void clearWarnings() {}

  @Override
  public boolean rowUpdated() {
    return false;
  }

  @Override
  public boolean rowInserted() {
    return false;
  }

  @Override
  public boolean rowDeleted() {
    return false;
  }

  @Override
  public BigDecimal getBigDecimal(int index, int scale) throws SQLException {
    throw createUnsupportedError("getBigDecimal with a scale");
  }

  @Override
  public BigDecimal getBigDecimal(String label, int scale) throws SQLException {
    return getBigDecimal(findColumn(label), scale);
  }

  @Override
  public boolean absolute(int rowNumber) throws SQLException {
    throw createUnsupportedError("absolute");
  }

  @Override
  public void afterLast() throws SQLException {
    throw createUnsupportedError("afterLast");
  }

  @Override
  public void beforeFirst() throws SQLException {
    throw createUnsupportedError("beforeFirst");
  }

  @Override
  public boolean first() throws SQLException {
    throw createUnsupportedError("first");
  }

  @Override
  public InputStream getAsciiStream(String label) throws SQLException {
    throw createUnsupportedError("getAsciiStream");
  }

  @Override
  public InputStream getAsciiStream(int index) throws SQLException {
    throw createUnsupportedError("getAsciiStream");
  }

  @Override
  public Blob getBlob(String label) throws SQLException {
    throw createUnsupportedError("getBlob");
  }

  @Override
  public Blob getBlob(int index) throws SQLException {
    throw createUnsupportedError("getBlob");
  }

  @Override
  public Clob getClob(String label) throws SQLException {
    throw createUnsupportedError("getClob");
  }

  @Override
  public Clob getClob(int index) throws SQLException {
    throw createUnsupportedError("getClob");
  }

  @Override
  public String getCursorName() throws SQLException {
    throw createUnsupportedError("getCursorName");
  }

  @Override
  public Reader getNCharacterStream(String label) throws SQLException {
    throw createUnsupportedError("getNCharacterStream");
  }

  @Override
  public Reader getNCharacterStream(int index) throws SQLException {
    throw createUnsupportedError("getNCharacterStream");
  }

  @Override
  public NClob getNClob(String label) throws SQLException {
    throw createUnsupportedError("getNClob");
  }

  @Override
  public NClob getNClob(int index) throws SQLException {
    throw createUnsupportedError("getNClob");
  }

  @Override
  public Ref getRef(String label) throws SQLException {
    throw createUnsupportedError("getRef");
  }

  @Override
  public Ref getRef(int index) throws SQLException {
    throw createUnsupportedError("getRef");
  }

  @Override
  public RowId getRowId(String label) throws SQLException {
    throw createUnsupportedError("getRowId");
  }

  @Override
  public RowId getRowId(int index) throws SQLException {
    throw createUnsupportedError("getRowId");
  }

  @Override
  public SQLXML getSQLXML(String label) throws SQLException {
    throw createUnsupportedError("getSQLXML");
  }

  @Override
  public SQLXML getSQLXML(int index) throws SQLException {
    throw createUnsupportedError("getSQLXML");
  }

  @Override
  public URL getURL(String label) throws SQLException {
    throw createUnsupportedError("getURL");
  }

  @Override
  public URL getURL(int index) throws SQLException {
    throw createUnsupportedError("getURL");
  }

  @Override
  public InputStream getUnicodeStream(String label) throws SQLException {
    throw createUnsupportedError("getUnicodeStream");
  }

  @Override
  public InputStream getUnicodeStream(int index) throws SQLException {
    throw createUnsupportedError("getUnicodeStream");
  }

  @Override
  public boolean isLast() throws SQLException {
    throw createUnsupportedError("isLast");
  }

  @Override
  public boolean last() throws SQLException {
    throw createUnsupportedError("last");
  }

  @Override
  public boolean previous() throws SQLException {
    throw createUnsupportedError("previous");
  }

  @Override
  public boolean relative(int rowCount) throws SQLException {
    throw createUnsupportedError("relative");
  }

  @Override
  public void cancelRowUpdates() throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void deleteRow() throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void insertRow() throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void moveToCurrentRow() throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void moveToInsertRow() throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void refreshRow() throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateArray(String label, Array value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateArray(int index, Array value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateAsciiStream(String label, InputStream value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateAsciiStream(String label, InputStream value, int length) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateAsciiStream(String label, InputStream value, long length) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateAsciiStream(int index, InputStream value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateAsciiStream(int index, InputStream value, int length) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateAsciiStream(int index, InputStream value, long length) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateBigDecimal(String label, BigDecimal value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateBigDecimal(int index, BigDecimal value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateBinaryStream(String label, InputStream value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateBinaryStream(String label, InputStream value, int length) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateBinaryStream(String label, InputStream value, long length) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateBinaryStream(int index, InputStream value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateBinaryStream(int index, InputStream value, int length) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateBinaryStream(int index, InputStream value, long length) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateBlob(String label, Blob value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateBlob(String label, InputStream value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateBlob(String label, InputStream value, long length) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateBlob(int index, Blob value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateBlob(int index, InputStream value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateBlob(int index, InputStream value, long length) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateBoolean(String label, boolean value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateBoolean(int index, boolean value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateByte(String label, byte value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateByte(int index, byte value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateBytes(String label, byte[] value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateBytes(int index, byte[] value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateCharacterStream(String label, Reader value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateCharacterStream(String label, Reader value, int length) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateCharacterStream(String label, Reader value, long length) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateCharacterStream(int index, Reader value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateCharacterStream(int index, Reader value, int length) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateCharacterStream(int index, Reader value, long length) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateClob(String label, Clob value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateClob(String label, Reader value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateClob(String label, Reader value, long length) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateClob(int index, Clob value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateClob(int index, Reader value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateClob(int index, Reader value, long length) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateDate(String label, Date value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateDate(int index, Date value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateDouble(String label, double value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateDouble(int index, double value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateFloat(String label, float value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateFloat(int index, float value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateInt(String label, int value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateInt(int index, int value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateLong(String label, long value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateLong(int index, long value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateNCharacterStream(String label, Reader value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateNCharacterStream(String label, Reader value, long length) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateNCharacterStream(int index, Reader value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateNCharacterStream(int index, Reader value, long length) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateNClob(String label, NClob value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateNClob(String label, Reader value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateNClob(String label, Reader value, long length) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateNClob(int index, NClob value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateNClob(int index, Reader value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateNClob(int index, Reader value, long length) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateNString(String label, String value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateNString(int index, String value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateNull(String label) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateNull(int index) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateObject(String label, Object value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateObject(String label, Object value, int scale) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateObject(int index, Object value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateObject(int index, Object value, int scale) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateRef(String label, Ref value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateRef(int index, Ref value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateRow() throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateRowId(String label, RowId value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateRowId(int index, RowId value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateSQLXML(String label, SQLXML value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateSQLXML(int index, SQLXML value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateShort(String label, short value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateShort(int index, short value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateString(String label, String value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateString(int index, String value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateTime(String label, Time value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateTime(int index, Time value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateTimestamp(String label, Timestamp value) throws SQLException {
    throw createReadOnlyError();
  }

  @Override
  public void updateTimestamp(int index, Timestamp value) throws SQLException {
    throw createReadOnlyError();
  }
}
