#include "runtime/http/http_client.h"

#include "runtime/http/timed_socket.h"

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
    if (!std::exchange(is_reusable_, false) && !line_.connect(address_, deadline)) {
      require(asio::error::not_connected);
    }
    has_sent_ = true;
    const std::string output = fmt::format(
        "{} {} HTTP/1.1\r\nHost: {}\r\n{}: {}\r\n{}\r\n{}", request.is_post ? "POST" : "GET",
        request.path, address_, kNonceHeader, request.nonce,
        request.is_post
            ? fmt::format("Content-Type: {}\r\nContent-Length: {}\r\nConnection: close\r\n",
                          kBinary, request.body.size())
            : "",
        request.body);
    asio::async_write(line_.socket(), asio::buffer(output), line_.on_done());
    require(line_.finish(deadline));

    std::string input;
    read_head(line_.socket(), input, line_.on_done());
    const ErrorCode error = line_.finish(deadline);
    if (error == asio::error::not_found) {
      fail(FF_UNAVAILABLE, "{} answers with over {} bytes of headers", address_, kMaxHeadBytes);
    }
    require(error);
    http::response_parser<http::empty_body> parser;
    if (!parse_head(parser, input, line_.bytes()) || !parser.content_length()) {
      fail(FF_UNAVAILABLE, "{} does not answer as an admin port", address_);
    }
    const std::uint64_t length = parser.content_length().value_or(0);
    if (length > body_limit) {
      fail(FF_UNAVAILABLE, "{} answers with over {} bytes", address_, body_limit);
    }
    HttpReply reply{static_cast<int>(parser.get().result_int())};
    read_body(line_.socket(), input, reply.body, length, line_.on_done());
    require(line_.finish(deadline));
    is_reusable_ = !request.is_post && parser.keep_alive();
    return reply;
  }

  [[nodiscard]] bool has_sent() const { return has_sent_; }

  Knock knock(Nanos deadline) {
    const auto addresses = net::shared_resolver().find_all(address_, deadline);
    Knock least_sure = addresses.empty() ? Knock::kUnanswered : Knock::kRefusedHere;
    for (const net::SocketAddress& address : addresses) {
      if (line_.connect(address, deadline)) return Knock::kAccepted;
      int error = 0;
      socklen_t size = sizeof error;
      getsockopt(line_.socket().native_handle(), SOL_SOCKET, SO_ERROR, &error, &size);
      const Knock refusal = is_loopback(address) ? Knock::kRefusedHere : Knock::kRefused;
      least_sure = std::max(least_sure, error == ECONNREFUSED ? refusal : Knock::kUnanswered);
    }
    return least_sure;
  }

 private:
  void require(ErrorCode error) const {
    if (error) fail(FF_UNAVAILABLE, "{} does not answer", address_);
  }

  const std::string address_;
  TimedSocket line_;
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
