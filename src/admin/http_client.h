// Asks an admin port, where a stranger may be listening: a reply has a bounded size and time.
#pragma once

#include <memory>

#include "admin/message.h"
#include "base/types.h"

namespace ff {

// What came of a connection.
enum class Knock : std::uint8_t {
  kAccepted,     // A process listens there, though it may be paused.
  kRefusedHere,  // By loopback, so none does.
  kRefused,      // By its host, or by a firewall.
  kUnanswered,
};

class HttpClient {
 public:
  explicit HttpClient(std::string address);
  ~HttpClient();
  HttpClient(const HttpClient&) = delete;
  HttpClient& operator=(const HttpClient&) = delete;

  // Connects unless the last reply left its connection open, which that of a POST doesn't. Throws
  // FF_UNAVAILABLE unless a whole reply, with a body within the limit, comes in time.
  HttpReply send(const HttpRequest& request, std::size_t body_limit, Nanos timeout_ns);
  // Whether any of the last request may have left.
  [[nodiscard]] bool has_sent() const;

  // Tries each of its addresses.
  [[nodiscard]] static Knock knock(std::string address, Nanos timeout_ns);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace ff
