// HTTP to one member of etcd: over TLS, plain TCP or a local socket.
#pragma once

#include <memory>

#include "runtime/config.h"
#include "runtime/http/message.h"

namespace ff {

class EtcdConnection {
 public:
  // Throws FF_INVALID if it needs a file of `tls` that does not load.
  EtcdConnection(std::string endpoint, const EtcdTls& tls);
  ~EtcdConnection();
  EtcdConnection(const EtcdConnection&) = delete;
  EtcdConnection& operator=(const EtcdConnection&) = delete;

  // Connects if it must, and sends the request at most once. The timeout is on silence, so a large
  // reply may take longer. Throws FF_UNAVAILABLE, with words to follow "etcd at ENDPOINT".
  HttpReply post(const std::string& path, std::string json, Nanos timeout_ns);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace ff
