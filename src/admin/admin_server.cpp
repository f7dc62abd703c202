#include "admin/admin_server.h"

#include <map>
#include <mutex>
#include <nlohmann/json.hpp>
#include <set>

#include "admin/crypto.h"
#include "admin/http_server.h"
#include "admin/metrics.h"
#include "base/clock.h"
#include "base/error.h"

namespace ff {
namespace {

constexpr Nanos kChallengeLife = 10 * kSecond;
constexpr const char* kText = "text/plain; version=0.0.4";

struct CallTimes {
  Nanos challenged_at = 0;
  Nanos deadline = 0;
};

// Hands out challenges, and accepts each nonce once, while its challenge is fresh.
class Challenges {
 public:
  [[nodiscard]] std::string issue() const { return prefix_ + std::to_string(clock_now()); }

  // Challenges are sent encrypted, so a stranger who can't watch the network has none.
  [[nodiscard]] bool is_own(const std::string& nonce) const { return nonce.starts_with(prefix_); }

  // Nothing if the nonce is not accepted.
  std::optional<CallTimes> redeem(const std::string& nonce) {
    if (!is_own(nonce)) return std::nullopt;
    const Nanos issued = std::strtoll(nonce.c_str() + prefix_.size(), nullptr, 10);
    const std::lock_guard lock(mutex_);
    const Nanos oldest = clock_now() - kChallengeLife;
    used_.erase(used_.begin(), used_.lower_bound({oldest, ""}));
    if (issued < oldest || !used_.emplace(issued, nonce).second) return std::nullopt;
    const std::size_t mark = nonce.rfind(kPatienceMark);
    const Nanos life = mark == std::string::npos ? 0 : std::strtoll(&nonce[mark + 1], nullptr, 10);
    return CallTimes{issued, issued + life};
  }

 private:
  const std::string prefix_ = fmt::format("{}{:x}-", version_mark(), random_id());
  std::mutex mutex_;
  std::set<std::pair<Nanos, std::string>> used_;
};

Json run(const AdminServer::DatedHandler& handler, const std::string& body, CallTimes times) {
  try {
    return {{"result", handler(Json::from_msgpack(body), times.challenged_at, times.deadline)}};
  } catch (const Error& error) {
    return {{"status", error.status()}, {"error", error.what()}};
  } catch (const Json::exception& error) {
    return {{"status", FF_INVALID}, {"error", error.what()}};
  }
}

HttpReply ask(const AdminServer::Question& question, const std::string& subject) {
  try {
    const std::string objection = question(subject);
    return objection.empty() ? HttpReply{200, "yes\n", kText}
                             : HttpReply{503, objection + "\n", kText};
  } catch (const Error& error) {
    return {error.status() == FF_UNAVAILABLE ? 503 : 404, error.what() + std::string("\n"), kText};
  }
}

}  // namespace

std::string metrics_token(std::string_view secret) { return sign(secret, "metrics token"); }

class AdminServer::Impl {
 public:
  explicit Impl(const AdminOptions& options) : options_(options), server_(options.address) {}

  void handle(const std::string& path, DatedHandler handler) {
    handlers_.emplace(path, std::move(handler));
  }

  void handle_question(const std::string& prefix, Question question) {
    questions_.emplace(prefix, std::move(question));
  }
  void set_ready_check(std::function<bool()> check) { is_ready_ = std::move(check); }

  void start(std::function<bool()> serves, const std::function<Json()>& stats) {
    serves_ = std::move(serves);
    stats_ = stats;
    handle("/stats", [stats](const Json&, Nanos, Nanos) { return stats(); });
    server_.start({[this](const HttpRequest& head) {
                     return challenges_.is_own(head.nonce) ? kMaxRequestBytes : kMaxStrangerBytes;
                   },
                   [this](const HttpRequest& request) {
                     return request.is_post ? answer_post(request) : answer_get(request);
                   }},
                  options_.threads);
  }

 private:
  using Answer = HttpServer::Answer;
  using Kind = HttpServer::Task::Kind;

  Answer answer_get(const HttpRequest& request) {
    if (request.path == "/challenge") {
      const std::string proof = fmt::format("{}\n{}{}{}", options_.address, challenges_.issue(),
                                            kCrowdMark, server_.connections());
      return {{200, encrypt(options_.secret, proof_context(request.nonce), proof)}};
    }
    if (const bool is_strict = request.path == "/ready"; is_strict || request.path == "/serving") {
      return {.task = {Kind::kProbe, [this, is_strict] {
                         return HttpReply{serves_() && (!is_strict || is_ready_()) ? 200 : 503};
                       }}};
    }
    for (const auto& [prefix, question] : questions_) {
      if (!request.path.starts_with(prefix)) continue;
      return {.task = {Kind::kPage,
                       std::bind_front(ask, question, request.path.substr(prefix.size()))}};
    }
    return request.path == "/metrics" ? answer_scrape(request.authorization) : Answer{{404}};
  }

  Answer answer_scrape(const std::string& authorization) {
    const bool is_stranger = authorization.empty();
    // Hashes are compared, so that the time taken tells nothing of the token.
    if (!is_stranger && hash_token(authorization.substr(authorization.rfind(' ') + 1)) !=
                            hash_token(metrics_token(options_.secret))) {
      return {{403, "that is not what `fairfetch metrics-token` gives for this cluster\n", kText}};
    }
    return {.task = {
                Kind::kPage, [this, is_stranger] {
                  Json stats = stats_();
                  if (is_stranger) stats.erase("tenants");
                  return HttpReply{200, render_metrics("fairfetch_" + options_.role, stats), kText};
                }}};
  }

  Answer answer_post(const HttpRequest& request) {
    const auto handler = handlers_.find(request.path);
    if (handler == handlers_.end()) return {{404}};
    const std::string& nonce = request.nonce;
    std::optional<std::string> call = decrypt(
        options_.secret, request_context(options_.address, request.path, nonce), request.body);
    if (!call) return {{401}};
    const std::optional<CallTimes> times = challenges_.redeem(nonce);
    if (!times) return {{408}};
    return {.task = {Kind::kCall, [this, handler, nonce, call = *std::move(call), own = *times] {
                       std::string reply;
                       Json::to_msgpack(run(handler->second, call, own), reply);
                       return HttpReply{200, encrypt(options_.secret, reply_context(nonce), reply)};
                     }}};
  }

  AdminOptions options_;
  Challenges challenges_;
  std::map<std::string, DatedHandler> handlers_;
  std::map<std::string, Question> questions_;
  std::function<bool()> serves_;
  std::function<bool()> is_ready_ = [] { return true; };
  std::function<Json()> stats_;
  HttpServer server_;  // Last, so that it stops first.
};

AdminServer::AdminServer(const AdminOptions& options) : impl_(std::make_unique<Impl>(options)) {}
AdminServer::~AdminServer() = default;

void AdminServer::handle(const std::string& path, Handler handler) {
  handle(path, [handler = std::move(handler)](const Json& request, Nanos /*deadline*/) {
    return handler(request);
  });
}

void AdminServer::handle(const std::string& path, TimedHandler handler) {
  handle(path, [handler = std::move(handler)](const Json& request, Nanos, Nanos deadline) {
    return handler(request, deadline);
  });
}

void AdminServer::handle(const std::string& path, DatedHandler handler) {
  impl_->handle(path, std::move(handler));
}

void AdminServer::handle_question(const std::string& prefix, Question question) {
  impl_->handle_question(prefix, std::move(question));
}

void AdminServer::set_ready_check(std::function<bool()> check) {
  impl_->set_ready_check(std::move(check));
}

void AdminServer::start(std::function<bool()> serves, const std::function<Json()>& stats) {
  impl_->start(std::move(serves), stats);
}

}  // namespace ff
