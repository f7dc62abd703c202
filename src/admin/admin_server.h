// The HTTP endpoint that each daemon embeds.
//
//   GET  /serving   200 while the daemon does its work, else 503.
//   GET  /ready     The same, once the next daemon may be restarted.
//   GET  /PREFIX... A registered question.
//   GET  /metrics   The stats, for Prometheus. Those of tenants need the metrics token.
//   POST /stats     The stats.
//   POST /PATH      A registered handler.
//
// A POST and its reply are MessagePack, so strings may hold any bytes. A caller first gets
// /challenge, by which the daemon proves that it has the cluster secret and this address. The POST
// is encrypted for that address and challenge, so no other daemon, and no later start of this one,
// takes it, and this one only once. Its reply is encrypted too. admin_client.h makes such calls.
#pragma once

#include <functional>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "base/types.h"

namespace ff {

using Json = nlohmann::json;

struct AdminOptions {
  std::string address;  // "HOST:PORT", as callers spell it.
  std::string secret;
  std::string role;  // Metrics are named fairfetch_ROLE_KEY.
  std::size_t threads = 2;
};

// For scrapers, which can't make encrypted calls. The secret can't be worked out from it.
std::string metrics_token(std::string_view secret);

class AdminServer {
 public:
  // Runs on the server's own threads, perhaps on several at once. An Error that it throws reaches
  // the caller with its status and message.
  using Handler = std::function<Json(const Json& request)>;
  // From `deadline` on, the caller may have given up and gone on to other calls.
  using TimedHandler = std::function<Json(const Json& request, Nanos deadline)>;
  // The caller sent the call after `challenged_at`.
  using DatedHandler =
      std::function<Json(const Json& request, Nanos challenged_at, Nanos deadline)>;
  using Question = std::function<std::string(const std::string& subject)>;

  // Binds the address at once, and throws if it is in use.
  explicit AdminServer(const AdminOptions& options);
  // Waits for running handlers.
  ~AdminServer();
  AdminServer(const AdminServer&) = delete;
  AdminServer& operator=(const AdminServer&) = delete;

  // Before start.
  void handle(const std::string& path, Handler handler);
  void handle(const std::string& path, TimedHandler handler);
  void handle(const std::string& path, DatedHandler handler);
  // Anyone may ask it. It is given the rest of the path, and returns its objection, which gets
  // status 503, or nothing. An Error other than FF_UNAVAILABLE gets 404.
  void handle_question(const std::string& prefix, Question question);
  // What /ready needs beyond /serving.
  void set_ready_check(std::function<bool()> check);

  // `stats` returns an object that metrics.h can render, such as
  //   {"epoch": 7, "tenants": [{"tenant": "3", "demand_bytes_total": 4096, "accuracy": 0.9}]}
  void start(std::function<bool()> serves, const std::function<Json()>& stats);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace ff
