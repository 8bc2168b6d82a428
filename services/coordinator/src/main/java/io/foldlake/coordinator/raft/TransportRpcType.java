package io.foldlake.coordinator.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** Selects {@link TransportRpc}. Public because Ratis instantiates it by name. */
public final class TransportRpcType implements RpcType {
  static final String PARAMETER_KEY = "foldlake.transport.rpc";

  @Override
  public String name() {
    return TransportRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return parameters.getNonNull(PARAMETER_KEY, TransportRpc.class);
  }
}
