// cpp-httplib, for trusted peers only: it takes headers without limit. Slow to compile.
#pragma once

#include <httplib.h>

#include <chrono>
#include <csignal>

#include "admin/message.h"
#include "base/error.h"
#include "base/types.h"

namespace ff {

template <typename Client>
void configure(Client& client, Nanos timeout_ns) {
  std::signal(SIGPIPE, SIG_IGN);  // The library sends without MSG_NOSIGNAL.
  const std::chrono::nanoseconds timeout(timeout_ns);
  client.set_connection_timeout(timeout);
  client.set_read_timeout(timeout);
  client.set_write_timeout(timeout);
  client.set_keep_alive(true);
}

}  // namespace ff
