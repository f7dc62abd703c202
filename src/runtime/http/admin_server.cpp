#include "runtime/http/admin_server.h"

#include <nlohmann/json.hpp>

#include "base/clock.h"
#include "runtime/address.h"
#include "runtime/control/crypto.h"
#include "runtime/http/http.h"
#include "runtime/http/metrics.h"

namespace ff {
namespace {

constexpr int kBacklog = 4096;
constexpr std::size_t kMaxConnections = 128;
constexpr Nanos kChallengeLife = 10 * kSecond;
// How long a client that has gone quiet can hold a thread.
constexpr std::time_t kPatienceSeconds = 1;

// Hands out challenges, and accepts each nonce once, while its challenge is fresh.
class Challenges {
 public:
  [[nodiscard]] std::string issue() const { return prefix_ + std::to_string(clock_now()); }

  // Gives the call's deadline, or nothing if the nonce is not accepted.
  std::optional<Nanos> redeem(const std::string& nonce) {
    if (!nonce.starts_with(prefix_)) return std::nullopt;
    const Nanos issued = std::strtoll(nonce.c_str() + prefix_.size(), nullptr, 10);
    const std::lock_guard lock(mutex_);
    const Nanos oldest = clock_now() - kChallengeLife;
    used_.erase(used_.begin(), used_.lower_bound({oldest, ""}));
    if (issued < oldest || !used_.emplace(issued, nonce).second) return std::nullopt;
    const std::size_t mark = nonce.rfind(kPatienceMark);
    return mark == std::string::npos ? issued
                                     : issued + std::strtoll(&nonce[mark + 1], nullptr, 10);
  }

 private:
  const std::string prefix_ = fmt::format("{:x}-", random_id());
  std::mutex mutex_;
  std::set<std::pair<Nanos, std::string>> used_;
};

// Stops accepting connections while many wait, which leaves the rest in the kernel's backlog.
class BoundedPool final : public httplib::TaskQueue {
 public:
  explicit BoundedPool(std::size_t threads) : pool_(threads) {}

  void enqueue(std::function<void()> serve) override {
    {
      std::unique_lock lock(mutex_);
      has_room_.wait(lock, [this] { return open_ < kMaxConnections; });
      ++open_;
    }
    pool_.enqueue([this, serve = std::move(serve)] {
      serve();
      const std::lock_guard lock(mutex_);
      --open_;
      has_room_.notify_one();
    });
  }
  void shutdown() override { pool_.shutdown(); }

 private:
  std::mutex mutex_;
  std::condition_variable has_room_;
  std::size_t open_ = 0;
  httplib::ThreadPool pool_;
};

// The library limits only a body whose length is declared, and reads it before it is authenticated.
httplib::Server::HandlerResponse refuse_unsized(const httplib::Request& request,
                                                httplib::Response& response) {
  const bool sized = request.has_header("Content-Length") &&
                     !request.has_header("Transfer-Encoding") &&
                     !request.has_header("Content-Encoding");
  if (request.method == "GET" || sized) return httplib::Server::HandlerResponse::Unhandled;
  response.status = 411;
  return httplib::Server::HandlerResponse::Handled;
}

Json run(const AdminServer::TimedHandler& handler, const std::string& body, Nanos deadline) {
  try {
    return {{"result", handler(Json::from_msgpack(body), deadline)}};
  } catch (const Error& error) {
    return {{"status", error.status()}, {"error", error.what()}};
  } catch (const Json::exception& error) {
    return {{"status", FF_INVALID}, {"error", error.what()}};
  }
}

}  // namespace

class AdminServer::Impl {
 public:
  explicit Impl(const AdminOptions& options) : options_(options) {
    server_.new_task_queue = [this] { return new BoundedPool(options_.threads); };
    server_.set_pre_routing_handler(refuse_unsized);
    server_.set_tcp_nodelay(true);
    server_.set_payload_max_length(kMaxRequestBytes);
    server_.set_keep_alive_timeout(kPatienceSeconds);
    server_.set_read_timeout(kPatienceSeconds);
    server_.set_write_timeout(kPatienceSeconds);
    // The library's default is SO_REUSEPORT, with which a second daemon would share the port.
    server_.set_socket_options([this](int fd) {
      const int on = 1;
      setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
      listener_ = fd;
    });
    const Address address = Address::parse(options.address);
    errno = EADDRNOTAVAIL;
    if (!server_.bind_to_port(address.host, address.port)) {
      check_system(-1, "can't listen on " + options.address, FF_UNAVAILABLE);
    }
    // The library's backlog is 5, and hundreds of agents may call at once.
    check_system(listen(listener_, kBacklog), "listen");
  }

  ~Impl() {
    if (!thread_.joinable()) {
      close(listener_);
      return;
    }
    while (!server_.is_running() && !ended_) std::this_thread::yield();
    server_.stop();
    thread_.join();
  }

  void handle(const std::string& path, TimedHandler handler) {
    server_.Post(path, [this, handler = std::move(handler)](const httplib::Request& request,
                                                            httplib::Response& response) {
      const std::string nonce = request.get_header_value(kNonceHeader);
      const std::optional<std::string> call = decrypt(
          options_.secret, request_context(options_.address, request.path, nonce), request.body);
      if (!call) {
        response.status = 401;
      } else if (const auto deadline = challenges_.redeem(nonce); !deadline) {
        response.status = 408;
      } else {
        std::string reply;
        Json::to_msgpack(run(handler, *call, *deadline), reply);
        response.set_content(encrypt(options_.secret, reply_context(nonce), reply), kBinary);
      }
    });
  }

  void start(std::function<bool()> ready, const std::function<Json()>& stats) {
    server_.Get("/challenge", [this](const httplib::Request& request, httplib::Response& response) {
      const std::string context = proof_context(request.get_header_value(kNonceHeader));
      const std::string proof = options_.address + "\n" + challenges_.issue();
      response.set_content(encrypt(options_.secret, context, proof), kBinary);
    });
    server_.Get("/ready",
                [ready = std::move(ready)](const httplib::Request&, httplib::Response& response) {
                  response.status = ready() ? 200 : 503;
                });
    server_.Get("/metrics", [this, stats](const httplib::Request&, httplib::Response& response) {
      response.set_content(render_metrics("fairfetch_" + options_.role, stats()),
                           "text/plain; version=0.0.4");
    });
    handle("/stats", [stats](const Json&, Nanos /*deadline*/) { return stats(); });
    thread_ = std::thread([this] {
      server_.listen_after_bind();
      ended_ = true;
    });
  }

 private:
  AdminOptions options_;
  Challenges challenges_;
  httplib::Server server_;
  int listener_ = -1;
  std::atomic<bool> ended_ = false;
  std::thread thread_;
};

AdminServer::AdminServer(const AdminOptions& options) : impl_(std::make_unique<Impl>(options)) {}
AdminServer::~AdminServer() = default;

void AdminServer::handle(const std::string& path, Handler handler) {
  impl_->handle(path, [handler = std::move(handler)](const Json& request, Nanos /*deadline*/) {
    return handler(request);
  });
}

void AdminServer::handle(const std::string& path, TimedHandler handler) {
  impl_->handle(path, std::move(handler));
}

void AdminServer::start(std::function<bool()> ready, const std::function<Json()>& stats) {
  impl_->start(std::move(ready), stats);
}

}  // namespace ff
