// What the admin endpoints and their clients share. Slow to compile: include it only from sources.
#pragma once

#include <httplib.h>

#include <chrono>
#include <csignal>

#include "base/error.h"
#include "base/types.h"

namespace ff {

inline constexpr const char* kNonceHeader = "Fairfetch-Nonce";
inline constexpr const char* kSignatureHeader = "Fairfetch-Signature";
inline constexpr const char* kMessagePack = "application/msgpack";

// What a request's signature covers. The nonce is the server's challenge, then the client's own.
inline std::string signed_request(std::string_view nonce, std::string_view path,
                                  std::string_view body) {
  return fmt::format("admin request\n{}\n{}\n{}", nonce, path, body);
}

inline std::string signed_reply(std::string_view request_signature, std::string_view body) {
  return fmt::format("admin reply\n{}\n{}", request_signature, body);
}

inline void configure(httplib::Client& client, Nanos timeout_ns) {
  std::signal(SIGPIPE, SIG_IGN);  // The library sends without MSG_NOSIGNAL.
  const std::chrono::nanoseconds timeout(timeout_ns);
  client.set_connection_timeout(timeout);
  client.set_read_timeout(timeout);
  client.set_write_timeout(timeout);
  client.set_keep_alive(true);
}

}  // namespace ff
