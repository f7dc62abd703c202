// An HTTP server that strangers can reach. One thread reads and writes every connection, so a slow
// peer holds up nobody, and what peers can make it keep is bounded.
//
// The bounds of an admin port:
// - The first line and headers of a request or a reply: 16 KiB. Past that, it answers with status
//   431, or the call fails.
// - A request's body: 1 MiB with one of the daemon's challenges, and 4 KiB without. Past that, it
//   answers with status 413. A body with no `Content-Length` gets 411.
// - A reply's body: 4 KiB until the daemon has proved itself, then 64 MiB. Past that, the call
//   fails.
// - `Range` is ignored, and the whole reply is sent.
// - Time to send a request, or to take its reply: 10 s. Past that, the connection closes.
// - Connections with no request being served: 512. Past that, the one that has waited longest is
//   closed.
// - `/metrics` being made or sent: 16. Past that, the slowest reader's connection is closed. If all
//   are being made, status 503.
// - `/ready` and `/serving` being answered: 128. Past that, it answers with status 503.
// - Calls under way, which need the secret: 4,096. Past that, new connections wait.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "admin/message.h"

namespace ff {

class HttpServer {
 public:
  // Connections that have no authenticated call under way. A new one displaces the stalest.
  static constexpr std::size_t kMaxStrangers = 512;
  // Pages that are being made or sent.
  static constexpr std::size_t kMaxPages = 16;
  // Probes that wait for their answer.
  static constexpr std::size_t kMaxProbes = 128;
  // With this many calls under way, new connections wait in the kernel's backlog. Their callers
  // can't tell that from a death, so there is room for every node to call at once.
  static constexpr std::size_t kMaxCalls = 4096;

  // Work that may be slow or have a large reply. Each kind has its own threads, and only a call
  // needs the secret.
  struct Task {
    enum class Kind : std::uint8_t { kProbe, kPage, kCall };
    Kind kind = Kind::kPage;
    std::function<HttpReply()> run;
  };
  struct Answer {
    HttpReply reply;  // Unless there is a task.
    Task task;
  };
  // Both run on the connections' thread, and must not block.
  struct Router {
    std::function<std::size_t(const HttpRequest& head)> body_limit;
    std::function<Answer(const HttpRequest& request)> answer;
  };

  // Binds the address at once, and throws if it is in use.
  explicit HttpServer(const std::string& address);
  // Answers the calls that are under way.
  ~HttpServer();
  HttpServer(const HttpServer&) = delete;
  HttpServer& operator=(const HttpServer&) = delete;

  void start(Router router, std::size_t call_threads);
  // Only for the router.
  [[nodiscard]] std::size_t connections() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace ff
