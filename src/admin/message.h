// What the admin ports and their callers send each other over HTTP.
#pragma once

#include <fmt/core.h>

#include <string>
#include <string_view>

namespace ff {

inline constexpr const char* kNonceHeader = "Fairfetch-Nonce";
inline constexpr char kPatienceMark = '+';
// In a challenge, before the number of connections that the daemon has open.
inline constexpr char kCrowdMark = '*';
inline constexpr const char* kBinary = "application/octet-stream";
// A message's first line and all its headers.
inline constexpr std::size_t kMaxHeadBytes = 16 << 10;
// The body of a message from someone who has shown no sign of having the secret.
inline constexpr std::size_t kMaxStrangerBytes = 4 << 10;
inline constexpr std::size_t kMaxRequestBytes = 1 << 20;
inline constexpr std::size_t kMaxReplyBytes = 64 << 20;

struct HttpRequest {
  bool is_post = false;
  std::string path;
  std::string nonce;
  std::string body;
  std::string authorization;
};

struct HttpReply {
  int status = 200;
  std::string body;
  const char* type = kBinary;
};

// How a challenge begins.
std::string version_mark();
// The number in that mark, or 0 if the challenge has none.
int version_in(std::string_view challenge);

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

}  // namespace ff
