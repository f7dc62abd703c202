#include "admin/http_server.h"

#include "admin/beast.h"

// After beast.h, which configures Asio.
#include <array>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <list>
#include <optional>
#include <thread>

#include "base/clock.h"
#include "base/error.h"
#include "net/log_topic.h"
#include "net/socket.h"

namespace ff {
namespace {

// For a whole request to arrive, and again for its reply to be taken.
constexpr std::chrono::seconds kPatience{10};
constexpr std::chrono::milliseconds kAcceptPause{10};

HttpReply refusal(http::status status, const std::string& cause) {
  return {static_cast<int>(status), cause + "\n", "text/plain"};
}

HttpReply run_task(const HttpServer::Task& task) {
  try {
    return task.run();
  } catch (const std::exception&) {
    return refusal(http::status::internal_server_error, "the request failed");
  }
}

// Asio's own pool never returns from its constructor if the system grants only some of the threads.
class ThreadPool {
 public:
  explicit ThreadPool(std::size_t count) {
    while (threads_.size() < count) {
      threads_.emplace_back([this](const std::stop_token& stop) {
        const std::stop_callback end(stop, [this] { io_.stop(); });
        const auto keep_running = asio::make_work_guard(io_);
        io_.run();
      });
    }
  }

  asio::io_context& io() { return io_; }

 private:
  asio::io_context io_;
  std::vector<std::jthread> threads_;
};

}  // namespace

class HttpServer::Impl {
 public:
  explicit Impl(const std::string& address) {
    if (const ErrorCode error = adopt(listener_, net::listen_on(address))) {
      fail(FF_UNAVAILABLE, "can't listen on {}: {}", address, error.message());
    }
  }

  ~Impl() {
    if (!thread_.joinable()) return;
    asio::post(io_, [this] { stop(); });
    thread_.join();
  }
  Impl(const Impl&) = delete;
  Impl& operator=(const Impl&) = delete;

  void start(Router router, std::size_t call_threads) {
    router_ = std::move(router);
    probe_thread_.emplace(1);
    page_thread_.emplace(1);
    call_threads_.emplace(call_threads);
    await_connection();
    thread_ = std::thread([this] { io_.run(); });
  }

  [[nodiscard]] std::size_t connections() const { return open_.size(); }

 private:
  enum class State : std::uint8_t {
    kStranger,
    kProbing,
    kMakingPage,
    kSendingPage,
    kCall,
    kClosed
  };
  struct Connection;
  using Link = std::shared_ptr<Connection>;

  struct Connection {
    explicit Connection(asio::io_context& io) : socket(io), deadline(io) {}

    Socket socket;
    asio::steady_timer deadline;
    State state = State::kClosed;
    std::list<Link>::iterator place;  // In `open_`, unless it is closed.
    std::string input;
    HttpRequest request;
    bool keeps_alive = false;
    bool wants_body = true;
    std::string output;
  };

  void stop() {
    close_socket(listener_);
    accept_pause_.cancel();
    for (const Link& link : std::list(open_)) {
      if (link->state != State::kCall) close(link);
    }
  }

  // ---- Connections ----

  [[nodiscard]] std::size_t count(State state) const {
    return counts_[static_cast<std::size_t>(state)];
  }

  void set_state(const Link& link, State state) {
    if (link->state == State::kClosed) return;
    --counts_[static_cast<std::size_t>(std::exchange(link->state, state))];
    ++counts_[static_cast<std::size_t>(state)];
  }

  void await_connection() {
    if (!listener_.is_open()) return;
    listener_.async_wait(Socket::wait_read, [this](ErrorCode /*error*/) {
      if (!listener_.is_open()) return;
      if (count(State::kCall) < kMaxCalls && accept()) return await_connection();
      accept_pause_.expires_after(kAcceptPause);
      accept_pause_.async_wait([this](ErrorCode /*error*/) { await_connection(); });
    });
  }

  bool accept() {
    try {
      FileDescriptor accepted = net::accept_from(listener_.native_handle());
      const auto link = std::make_shared<Connection>(io_);
      if (accepted.get() < 0 || adopt(link->socket, std::move(accepted))) return true;
      if (count(State::kStranger) >= kMaxStrangers) close_stalest(State::kStranger);
      link->place = open_.insert(open_.end(), link);
      ++counts_[static_cast<std::size_t>(link->state = State::kStranger)];
      await_request(link);
      return true;
    } catch (const Error& error) {
      accept_failures_.write(fmt::format("the admin port: {}", error.what()), clock_now());
      close_stalest(State::kStranger);  // Its descriptor may be what is lacking.
      return false;
    }
  }

  // Starts the time that the peer has.
  void wait_on_peer(const Link& link) {
    open_.splice(open_.end(), open_, link->place);
    link->deadline.expires_after(kPatience);
    link->deadline.async_wait([this, link](ErrorCode /*error*/) {
      if (link->deadline.expiry() <= std::chrono::steady_clock::now()) close(link);
    });
  }

  static void close_socket(Socket& socket) {
    ErrorCode ignored;
    std::ignore = socket.close(ignored);
  }

  void close(const Link& link) {
    close_socket(link->socket);
    link->deadline.cancel();
    if (link->state == State::kClosed) return;
    set_state(link, State::kClosed);
    open_.erase(link->place);
  }

  bool close_stalest(State state) {
    const auto stalest = std::ranges::find(open_, state, &Connection::state);
    if (stalest == open_.end()) return false;
    close(Link(*stalest));
    return true;
  }

  void make_stranger(const Link& link) {
    if (link->state == State::kStranger || link->state == State::kClosed) return;
    if (count(State::kStranger) >= kMaxStrangers) close_stalest(State::kStranger);
    set_state(link, State::kStranger);
  }

  // A handler that takes the next step if the transfer succeeded and the connection is still open.
  auto then(const Link& link, void (Impl::*step)(const Link&)) {
    return [this, link, step](ErrorCode error, std::size_t /*bytes*/) {
      error || !link->socket.is_open() ? close(link) : (this->*step)(link);
    };
  }

  // ---- Requests ----

  void await_request(const Link& link) {
    link->keeps_alive = false;
    link->wants_body = true;
    wait_on_peer(link);
    read_head(link->socket, link->input, [this, link](ErrorCode error, std::size_t length) {
      if (error == asio::error::not_found) {
        return send(link, refusal(http::status::request_header_fields_too_large,
                                  fmt::format("headers take {} bytes at most", kMaxHeadBytes)));
      }
      error || !link->socket.is_open() ? close(link) : on_head(link, length);
    });
  }

  void on_head(const Link& link, std::size_t length) {
    http::request_parser<http::empty_body> parser;
    if (!parse_head(parser, link->input, length)) {
      return send(link, refusal(http::status::bad_request, "the request is not HTTP"));
    }
    const auto& head = parser.get();
    link->wants_body = head.method() != http::verb::head;
    link->request = {.is_post = head.method() == http::verb::post,
                     .path = std::string(head.target().substr(0, head.target().find('?'))),
                     .nonce = std::string(head[kNonceHeader]),
                     .authorization = std::string(head[http::field::authorization])};
    if (link->wants_body && !link->request.is_post && head.method() != http::verb::get) {
      return send(link, refusal(http::status::not_implemented, "use GET, HEAD or POST"));
    }
    if (head.count(http::field::transfer_encoding) != 0) {
      return send(link, refusal(http::status::length_required, "a body needs a Content-Length"));
    }
    const std::uint64_t body_bytes = parser.content_length().value_or(0);
    if (const std::size_t limit = router_.body_limit(link->request); body_bytes > limit) {
      return send(link, refusal(http::status::payload_too_large,
                                fmt::format("the body may take {} bytes at most", limit)));
    }
    link->keeps_alive = head.version() == 11 && head.keep_alive();
    read_body(link->socket, link->input, link->request.body, body_bytes,
              then(link, &Impl::on_request));
  }

  void on_request(const Link& link) {
    Answer answer = router_.answer(std::exchange(link->request, {}));
    if (!answer.task.run) return send(link, answer.reply);
    ThreadPool* threads = admit(link, answer.task.kind);
    if (threads == nullptr) {
      return send(link,
                  refusal(http::status::service_unavailable, "too many ask for this at once"));
    }
    link->deadline.expires_at(asio::steady_timer::time_point::max());
    asio::post(threads->io(), [this, link = link, task = std::move(answer.task),
                               keep_running = asio::make_work_guard(io_)]() mutable {
      // The connection must end on its own thread.
      asio::post(io_, [this, link = std::move(link), reply = run_task(task)] {
        if (link->state == State::kProbing) make_stranger(link);
        if (link->state == State::kMakingPage) set_state(link, State::kSendingPage);
        send(link, reply);
      });
    });
  }

  // Null if there is no room for the task.
  ThreadPool* admit(const Link& link, Task::Kind kind) {
    if (kind == Task::Kind::kCall) {
      set_state(link, State::kCall);
      return &*call_threads_;
    }
    if (kind == Task::Kind::kProbe) {
      if (count(State::kProbing) >= kMaxProbes) return nullptr;
      set_state(link, State::kProbing);
      return &*probe_thread_;
    }
    const bool is_full = count(State::kMakingPage) + count(State::kSendingPage) >= kMaxPages;
    if (is_full && !close_stalest(State::kSendingPage)) return nullptr;
    set_state(link, State::kMakingPage);
    return &*page_thread_;
  }

  // ---- Replies ----

  void send(const Link& link, const HttpReply& reply) {
    if (!link->socket.is_open()) return;
    link->output =
        fmt::format("HTTP/1.1 {} {}\r\nContent-Type: {}\r\nContent-Length: {}\r\n{}\r\n{}",
                    reply.status, http::obsolete_reason(static_cast<http::status>(reply.status)),
                    reply.type, reply.body.size(), link->keeps_alive ? "" : "Connection: close\r\n",
                    link->wants_body ? std::string_view(reply.body) : "");
    wait_on_peer(link);
    asio::async_write(link->socket, asio::buffer(link->output), then(link, &Impl::on_sent));
  }

  void on_sent(const Link& link) {
    std::string().swap(link->output);
    if (!listener_.is_open()) return close(link);
    make_stranger(link);
    if (link->keeps_alive) return await_request(link);
    ErrorCode ignored;
    std::ignore = link->socket.shutdown(Socket::shutdown_send, ignored);
    discard(link, 2 * kMaxRequestBytes);
  }

  // Closing with input unread would reset the connection, and the peer might miss its refusal.
  void discard(const Link& link, std::size_t most_bytes) {
    link->socket.async_read_some(
        asio::buffer(discarded_), [this, link, most_bytes](ErrorCode error, std::size_t bytes) {
          error || bytes >= most_bytes ? close(link) : discard(link, most_bytes - bytes);
        });
  }

  asio::io_context io_;
  Socket listener_{io_};
  asio::steady_timer accept_pause_{io_};
  Router router_;
  std::list<Link> open_;  // The stalest first.
  std::array<std::size_t, static_cast<std::size_t>(State::kClosed) + 1> counts_{};  // By state.
  std::array<char, kMaxHeadBytes> discarded_{};
  LogTopic accept_failures_{spdlog::level::warn};
  std::optional<ThreadPool> probe_thread_;
  std::optional<ThreadPool> page_thread_;
  std::optional<ThreadPool> call_threads_;
  std::thread thread_;
};

HttpServer::HttpServer(const std::string& address) : impl_(std::make_unique<Impl>(address)) {}
HttpServer::~HttpServer() = default;

std::size_t HttpServer::connections() const { return impl_->connections(); }

void HttpServer::start(Router router, std::size_t call_threads) {
  impl_->start(std::move(router), call_threads);
}

}  // namespace ff
