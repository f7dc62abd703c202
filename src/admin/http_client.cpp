#include "admin/http_client.h"

#include <optional>

#include "admin/beast.h"
#include "base/clock.h"
#include "base/error.h"
#include "net/resolver.h"

namespace ff {
namespace {

bool is_loopback(const net::SocketAddress& address) {
  asio::ip::tcp::endpoint parsed;
  address.bytes.copy(reinterpret_cast<char*>(parsed.data()), parsed.capacity());
  return parsed.address().is_loopback();
}

}  // namespace

class HttpClient::Impl {
 public:
  explicit Impl(std::string address) : address_(std::move(address)) {}

  HttpReply send(const HttpRequest& request, std::size_t body_limit, Nanos timeout_ns) {
    const Nanos deadline = clock_now() + timeout_ns;
    has_sent_ = false;
    if (!std::exchange(is_reusable_, false)) connect(deadline);
    has_sent_ = true;
    const std::string output = fmt::format(
        "{} {} HTTP/1.1\r\nHost: {}\r\n{}: {}\r\n{}\r\n{}", request.is_post ? "POST" : "GET",
        request.path, address_, kNonceHeader, request.nonce,
        request.is_post
            ? fmt::format("Content-Type: {}\r\nContent-Length: {}\r\nConnection: close\r\n",
                          kBinary, request.body.size())
            : "",
        request.body);
    asio::async_write(socket_, asio::buffer(output), on_done());
    require(finish(deadline));

    std::string input;
    read_head(socket_, input, on_done());
    const ErrorCode error = finish(deadline);
    if (error == asio::error::not_found) {
      fail(FF_UNAVAILABLE, "{} answers with over {} bytes of headers", address_, kMaxHeadBytes);
    }
    require(error);
    http::response_parser<http::empty_body> parser;
    if (!parse_head(parser, input, bytes_) || !parser.content_length()) {
      fail(FF_UNAVAILABLE, "{} does not answer as an admin port", address_);
    }
    const std::uint64_t length = parser.content_length().value_or(0);
    if (length > body_limit) {
      fail(FF_UNAVAILABLE, "{} answers with over {} bytes", address_, body_limit);
    }
    HttpReply reply{static_cast<int>(parser.get().result_int())};
    read_body(socket_, input, reply.body, length, on_done());
    require(finish(deadline));
    is_reusable_ = !request.is_post && parser.keep_alive();
    return reply;
  }

  [[nodiscard]] bool has_sent() const { return has_sent_; }

  Knock knock(Nanos deadline) {
    const auto addresses = net::shared_resolver().find_all(address_, deadline);
    Knock least_sure = addresses.empty() ? Knock::kUnanswered : Knock::kRefusedHere;
    for (const net::SocketAddress& address : addresses) {
      if (connect(address, deadline)) return Knock::kAccepted;
      int error = 0;
      socklen_t size = sizeof error;
      getsockopt(socket_.native_handle(), SOL_SOCKET, SO_ERROR, &error, &size);
      const Knock refusal = is_loopback(address) ? Knock::kRefusedHere : Knock::kRefused;
      least_sure = std::max(least_sure, error == ECONNREFUSED ? refusal : Knock::kUnanswered);
    }
    return least_sure;
  }

 private:
  // A name's addresses share the time.
  void connect(Nanos deadline) {
    const auto addresses = net::shared_resolver().find_all(address_, deadline);
    Nanos untried = std::ssize(addresses);
    for (const net::SocketAddress& address : addresses) {
      const Nanos now = clock_now();
      if (connect(address, now + (deadline - now) / untried--)) return;
    }
    require(asio::error::not_connected);
  }

  bool connect(const net::SocketAddress& address, Nanos deadline) {
    close();
    try {
      if (adopt(socket_, net::dial(address))) return false;
    } catch (const Error&) {
      return false;
    }
    socket_.async_wait(Socket::wait_write, [this](ErrorCode error) { outcome_ = error; });
    ErrorCode error = finish(deadline);
    if (!error) std::ignore = socket_.remote_endpoint(error);
    return !error;
  }

  std::function<void(ErrorCode, std::size_t)> on_done() {
    return [this](ErrorCode error, std::size_t bytes) {
      outcome_ = error;
      bytes_ = bytes;
    };
  }

  // Waits for the operation that has been started.
  ErrorCode finish(Nanos deadline) {
    outcome_.reset();
    io_.restart();
    io_.run_for(std::chrono::nanoseconds(deadline - clock_now()));
    if (!outcome_) io_.poll();  // This process may have been paused while the answer came.
    if (outcome_) return *outcome_;
    close();
    io_.run();
    return asio::error::timed_out;
  }

  void require(ErrorCode error) const {
    if (error) fail(FF_UNAVAILABLE, "{} does not answer", address_);
  }

  void close() {
    ErrorCode ignored;
    std::ignore = socket_.close(ignored);
  }

  const std::string address_;
  asio::io_context io_;
  Socket socket_{io_};
  std::optional<ErrorCode> outcome_;
  std::size_t bytes_ = 0;
  bool is_reusable_ = false;
  bool has_sent_ = false;
};

// Asio needs descriptors of its own.
HttpClient::HttpClient(std::string address) try
    : impl_(std::make_unique<Impl>(std::move(address))) {
} catch (const boost::system::system_error& error) {
  throw Error(FF_UNAVAILABLE, error.what());
}

HttpClient::~HttpClient() = default;

HttpReply HttpClient::send(const HttpRequest& request, std::size_t body_limit, Nanos timeout_ns) {
  return impl_->send(request, body_limit, timeout_ns);
}

bool HttpClient::has_sent() const { return impl_->has_sent(); }

Knock HttpClient::knock(std::string address, Nanos timeout_ns) try {
  return HttpClient(std::move(address)).impl_->knock(clock_now() + timeout_ns);
} catch (const Error&) {
  return Knock::kUnanswered;
}

}  // namespace ff
