package dev.genlock.gateway;

import com.linecorp.armeria.common.FlagsProvider;
import com.linecorp.armeria.common.util.TlsEngineType;
import com.linecorp.armeria.common.util.TransportType;

/** Armeria's process-wide settings, loaded as a service. System properties override them. */
public final class GatewayFlags implements FlagsProvider {
  @Override
  public int priority() {
    return 0;
  }

  /** The gateway does not terminate TLS, so it need not extract and load the OpenSSL library. */
  @Override
  public TlsEngineType tlsEngineType() {
    return TlsEngineType.JDK;
  }

  /** Ratis's relocated Netty leaves a version file that Armeria would report as a conflict. */
  @Override
  public Boolean warnNettyVersions() {
    return false;
  }

  /** One client loop serves all reads, so more HTTP loops than this would only add threads. */
  @Override
  public Integer numCommonWorkers(TransportType transportType) {
    return Math.min(4, Runtime.getRuntime().availableProcessors());
  }

  /** A request id in a query may be any text, such as a path. No parameter names a file. */
  @Override
  public Boolean allowDoubleDotsInQueryString() {
    return true;
  }
}
