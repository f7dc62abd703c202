// What the admin endpoints and their clients share. Slow to compile: include it only from sources.
#pragma once

#include <httplib.h>

#include <chrono>
#include <csignal>

#include "base/error.h"
#include "base/types.h"

namespace ff {

inline constexpr const char* kNonceHeader = "Fairfetch-Nonce";
inline constexpr char kPatienceMark = '+';
inline constexpr const char* kBinary = "application/octet-stream";
inline constexpr std::size_t kMaxRequestBytes = 1 << 20;

// The contexts in which a call's three messages are encrypted.

// The daemon's answer to the caller's nonce: its address, a line feed and a challenge.
inline std::string proof_context(std::string_view caller_nonce) {
  return fmt::format("admin proof\n{}", caller_nonce);
}

// The nonce is the daemon's challenge, then the caller's own, then kPatienceMark and how many
// nanoseconds after the challenge was issued the call expires.
inline std::string request_context(std::string_view address, std::string_view path,
                                   std::string_view nonce) {
  return fmt::format("admin request\n{}\n{}\n{}", address, path, nonce);
}

inline std::string reply_context(std::string_view nonce) {
  return fmt::format("admin reply\n{}", nonce);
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
