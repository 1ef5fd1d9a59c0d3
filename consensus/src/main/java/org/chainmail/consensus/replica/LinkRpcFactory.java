package org.chainmail.consensus.replica;

import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;

/** Replaces JRaft's transport with the links between nodes. Found through META-INF/services. */
@SPI(priority = 100)
public final class LinkRpcFactory implements RaftRpcFactory {
  @Override
  public RpcClient createRpcClient(ConfigHelper<RpcClient> unused) {
    return new OutboundRaft();
  }

  @Override
  public RpcServer createRpcServer(Endpoint endpoint, ConfigHelper<RpcServer> unused) {
    throw new UnsupportedOperationException("requests arrive through Inbound");
  }

  @Override
  public void registerProtobufSerializer(String className, Object... arguments) {}
}
