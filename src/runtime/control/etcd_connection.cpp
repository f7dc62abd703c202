#include "runtime/control/etcd_connection.h"

#include <poll.h>

#include "runtime/address.h"
#include "runtime/http/timed_socket.h"

// After the settings in beast.h.
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>

namespace ff {
namespace {

namespace ssl = asio::ssl;

// Beast reads no more at a time than its buffer has room for.
constexpr std::size_t kReadBytes = 64 << 10;

ssl::context make_context(const std::string& endpoint, const EtcdTls& tls) try {
  ssl::context context(ssl::context::tls_client);
  context.set_verify_mode(ssl::verify_peer);
  if (tls.authority.empty()) {
    context.set_default_verify_paths();
  } else {
    context.load_verify_file(tls.authority);
  }
  if (!tls.certificate.empty() && !tls.key.empty()) {
    context.use_certificate_chain_file(tls.certificate);
    context.use_private_key_file(tls.key, ssl::context::pem);
  }
  return context;
} catch (const boost::system::system_error& error) {
  fail(FF_INVALID, "can't load the files of etcd_tls for {}: {}", endpoint, error.what());
}

void require(ErrorCode error) {
  if (error == asio::error::timed_out) fail(FF_UNAVAILABLE, "does not answer");
  if (!error) return;
  fail(FF_UNAVAILABLE,
       "closes the connection: it is stopping, or wants TLS with another certificate");
}

}  // namespace

class EtcdConnection::Impl {
 public:
  Impl(std::string endpoint, const EtcdTls& tls) : endpoint_(std::move(endpoint)) {
    if (endpoint_.starts_with("https:")) context_ = make_context(endpoint_, tls);
  }

  HttpReply post(const std::string& path, std::string json, Nanos timeout_ns) {
    // Between calls, the socket turns readable only if the member has hung up.
    pollfd idle{line_.socket().native_handle(), POLLIN};
    if (!std::exchange(is_reusable_, false) || poll(&idle, 1, 0) != 0) connect(timeout_ns);
    http::request<http::string_body> request(http::verb::post, path, 11, std::move(json));
    request.set(http::field::host, is_local() ? "localhost" : address());
    request.set(http::field::content_type, "application/json");
    request.prepare_payload();
    return tls_ ? exchange(*tls_, request, timeout_ns)
                : exchange(line_.socket(), request, timeout_ns);
  }

 private:
  [[nodiscard]] bool is_local() const { return endpoint_.starts_with(kUnixScheme); }
  [[nodiscard]] std::string address() const { return endpoint_.substr(endpoint_.find("//") + 2); }

  template <typename Stream>
  HttpReply exchange(Stream& stream, const http::request<http::string_body>& request,
                     Nanos timeout_ns) {
    for (http::request_serializer<http::string_body> output(request); !output.is_done();) {
      http::async_write_some(stream, output, line_.on_done());
      require(line_.finish(clock_now() + timeout_ns));
    }
    boost::beast::flat_buffer input;
    input.reserve(kReadBytes);
    http::response_parser<http::string_body> parser;
    parser.body_limit(std::numeric_limits<std::uint64_t>::max());
    while (!parser.is_done()) {
      http::async_read_some(stream, input, parser, line_.on_done());
      require(line_.finish(clock_now() + timeout_ns));
    }
    is_reusable_ = parser.keep_alive();
    return {static_cast<int>(parser.get().result_int()), std::move(parser.get().body())};
  }

  void connect(Nanos timeout_ns) {
    bool is_connected = false;
    try {
      is_connected =
          is_local() ? connect_locally() : line_.connect(address(), clock_now() + timeout_ns);
    } catch (const Error& unknown) {
      fail(FF_UNAVAILABLE, "can't be connected to ({})", unknown.what());
    }
    if (!is_connected) fail(FF_UNAVAILABLE, "can't be connected to");
    if (context_) shake_hands(tls_.emplace(line_.socket(), *context_), clock_now() + timeout_ns);
  }

  bool connect_locally() try {
    const asio::local::stream_protocol::endpoint path(endpoint_.substr(kUnixScheme.size()));
    FileDescriptor local(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    line_.close();
    return ::connect(local.get(), path.data(), path.size()) == 0 &&
           !adopt(line_.socket(), std::move(local));
  } catch (const boost::system::system_error& too_long) {
    throw Error(FF_UNAVAILABLE, too_long.what());
  }

  void shake_hands(ssl::stream<Socket&>& stream, Nanos deadline) {
    const std::string host = Address::parse(address()).host;
    SSL* const session = stream.native_handle();
    SSL_set_tlsext_host_name(session, host.c_str());
    // It takes a name or a numeric address.
    if (SSL_set1_host(session, host.c_str()) != 1) fail(FF_UNAVAILABLE, "can't be verified");
    stream.async_handshake(ssl::stream_base::client, line_.on_done());
    if (!line_.finish(deadline)) return;
    if (SSL_get_verify_result(session) == X509_V_OK)
      fail(FF_UNAVAILABLE, "fails the TLS handshake");
    fail(FF_UNAVAILABLE,
         "has a certificate that is not from etcd_tls.authority, or not for that address");
  }

  const std::string endpoint_;
  TimedSocket line_;
  std::optional<ssl::context> context_;
  std::optional<ssl::stream<Socket&>> tls_;
  bool is_reusable_ = false;
};

// Asio needs descriptors of its own.
EtcdConnection::EtcdConnection(std::string endpoint, const EtcdTls& tls) try
    : impl_(std::make_unique<Impl>(std::move(endpoint), tls)) {
} catch (const boost::system::system_error& error) {
  throw Error(FF_UNAVAILABLE, error.what());
}

EtcdConnection::~EtcdConnection() = default;

HttpReply EtcdConnection::post(const std::string& path, std::string json, Nanos timeout_ns) {
  return impl_->post(path, std::move(json), timeout_ns);
}

}  // namespace ff
